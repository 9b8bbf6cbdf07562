#include "agent/disk/archive_lease.hpp"

#include <fmt/core.h>

#include <condition_variable>
#include <fstream>
#include <random>

#include "agent/disk/folder.hpp"
#include "model/ids.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kRenewalGap = 250ms;
constexpr Duration kTerm = 2s;
constexpr Duration kLookGap = 50ms;

// Opening a file is what makes NFS look at it afresh. Empty if it is missing.
std::string content_of(const fs::path& path) {
  std::string content;
  std::ifstream(path) >> content;
  return content;
}

// In place and at one length, so that it is never empty and needs no further space.
void renew(const fs::path& path, const std::string& holder, std::uint32_t count) {
  std::ofstream(path, std::ios::app).close();
  std::fstream(path) << fmt::format("{}-{:08x}\n", holder, count);
}

}  // namespace

ArchiveLease::ArchiveLease(const fs::path& archive, std::function<bool()> is_entitled) {
  const fs::path path = archive / kLeaseFile;
  const std::string holder = fmt::format("{:08x}", std::random_device()());
  renew(path, holder, 0);
  thread_ = std::jthread([path, holder, has_given_way = has_given_way_,
                          is_entitled = std::move(is_entitled)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any pause;
    for (std::uint32_t count = 1; !stop.stop_requested() && is_entitled(); ++count) {
      renew(path, holder, count);
      pause.wait_for(lock, stop, kRenewalGap, [] { return false; });
    }
    pause.wait(lock, stop, [] { return false; });  // or the next holder's would seem to have a gap
    std::error_code ignored;
    if (!*has_given_way && content_of(path).starts_with(holder)) fs::remove(path, ignored);
  });
}

std::string ArchiveLease::mark(const fs::path& archive) { return content_of(archive / kLeaseFile); }

bool ArchiveLease::is_held(const fs::path& archive) {
  const std::string first = content_of(archive / kLeaseFile);
  for (const Time end = Time::clock::now() + kTerm; !first.empty() && Time::clock::now() < end;) {
    std::this_thread::sleep_for(kLookGap);
    if (const std::string now = content_of(archive / kLeaseFile); now != first) return !now.empty();
  }
  return false;
}

}  // namespace polder
