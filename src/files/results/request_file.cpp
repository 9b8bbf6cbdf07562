#include "files/results/request_file.hpp"

#include <fcntl.h>

#include "files/results/books.hpp"
#include "os/net/address.hpp"

namespace polder::results {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInstructionsFile = "results-folder";

}  // namespace

void leave_instructions(const fs::path& directory, const Instructions& instructions) {
  post_bytes(directory / kRequestFile, std::string(2 * sizeof(std::uint64_t), '\0'));
  post(directory / kInstructionsFile, instructions);
}

std::optional<Instructions> find_instructions(const fs::path& directory) {
  return load<Instructions>(directory / kInstructionsFile);
}

bool is_collected(const fs::path& directory) {
  const std::optional<Instructions> instructions = find_instructions(directory);
  return instructions && instructions->mode != Instructions::Mode::kDeferred;
}

fs::path inbox_in(const fs::path& inboxes, JobId job) {
  return inboxes / hex_name(index(job)) / "inbox";
}

fs::path deferred_inboxes(const fs::path& scratch) {
  return scratch / ("collected-" + std::to_string(::geteuid())) / host_name() / "jobs";
}

fs::path visits_in(const fs::path& inboxes, JobId job, const fs::path& collected) {
  return inbox_in(inboxes, job).parent_path() / "visits" / key_of_folder(collected);
}

RequestFile::RequestFile(const fs::path& directory)
    : file_(::open((directory / kRequestFile).c_str(), O_RDWR | O_CLOEXEC)) {}

void RequestFile::write(off_t slot, std::uint64_t number) const {
  std::ignore = ::pwrite(file_.get(), &number, sizeof number, slot * sizeof number);
}

std::uint64_t RequestFile::read(off_t slot) const {
  std::uint64_t number = 0;
  std::ignore = ::pread(file_.get(), &number, sizeof number, slot * sizeof number);
  return number;
}

}  // namespace polder::results
