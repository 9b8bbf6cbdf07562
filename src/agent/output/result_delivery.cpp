#include "agent/output/result_delivery.hpp"

#include <fcntl.h>

#include <thread>

#include "os/files/files.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr const char* kName = "results-due";
constexpr Duration kLookGap = 2ms;

// A job needs neither its launcher nor a fast link to that. If the host is lost while it is behind,
// the launcher says so: see cli/remote/debts.hpp.
constexpr Duration kPatience = 5s;

}  // namespace

ResultsRequestFile::ResultsRequestFile(const std::filesystem::path& directory)
    : file_(::open((directory / kName).c_str(), O_RDWR | O_CLOEXEC)) {}

void ResultsRequestFile::renew(const std::filesystem::path& directory, bool collects) {
  std::filesystem::remove(directory / kName);
  if (!collects) return;
  write_durably(directory / kName,
                std::string(sizeof(ResultsRequest) + sizeof(std::uint64_t), '\0'));
}

bool ResultsRequestFile::exists_in(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kName);
}

void ResultsRequestFile::ask(const ResultsRequest& request) const {
  std::ignore = ::pwrite(file_.get(), &request, sizeof request, 0);
}

ResultsRequest ResultsRequestFile::last_request() const {
  ResultsRequest request;
  std::ignore = ::pread(file_.get(), &request, sizeof request, 0);
  return request;
}

void ResultsRequestFile::answer(std::uint64_t number) const {
  std::ignore = ::pwrite(file_.get(), &number, sizeof number, sizeof(ResultsRequest));
}

std::uint64_t ResultsRequestFile::last_answer() const {
  std::uint64_t number = 0;
  std::ignore = ::pread(file_.get(), &number, sizeof number, sizeof(ResultsRequest));
  return number;
}

ResultDelivery::ResultDelivery(asio::io_context& loop, const std::filesystem::path& directory,
                               MachineId self, std::function<void(Input)> on_input)
    : loop_(loop),
      self_(self),
      on_input_(std::move(on_input)),
      requests_(directory),
      receipts_(directory) {}

void ResultDelivery::perform(const effect::DeliverResults& effect) {
  thread_.add([this, save = effect.save, asked = Time::clock::now()] {
    ask_and_wait(save, asked);
    asio::post(loop_, [this, save] { on_input_(input::ResultsDelivered{save.point}); });
  });
}

// A relay that is still behind from the last time is not waited for.
void ResultDelivery::ask_and_wait(const Save& save, Time asked) {
  const std::uint64_t last = requests_.last_request().number;
  const bool is_behind = requests_.last_answer() < last;
  requests_.ask({last + 1, self_, save.position.ordinal()});
  while (!is_behind && !has_stopped_ && requests_.last_answer() <= last &&
         Time::clock::now() < std::min(asked, receipts_.read().heard) + kPatience) {
    std::this_thread::sleep_for(kLookGap);
  }
}

}  // namespace polder
