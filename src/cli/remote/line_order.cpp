#include "cli/remote/line_order.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/signals.hpp"
#include "model/ids.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kPrefix = ".polder-printed-";
constexpr Duration kLookGap = 20ms;
// No save counts meanwhile. A stand-in calls its host at least every 30 s.
constexpr Duration kLongestGap = 90s;

}  // namespace

LineOrder::LineOrder(const fs::path& job, const std::string& run)
    : job_(job),
      file_(checked(::open((job / (kPrefix + run)).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                    "cannot write in " + job.string())) {
  checked(::ftruncate(file_.get(), sizeof(Mark)), "cannot write in " + job.string());
}

bool LineOrder::end(const fs::path& job, const std::string& run) {
  const bool has_gaps = fs::exists(job / (kPrefix + run)) && LineOrder(job, run).read().gaps > 0;
  for (const fs::path& path : list_directory(job)) {
    if (path.filename().native().starts_with(kPrefix)) fs::remove(path);
  }
  return has_gaps;
}

LineOrder::Mark LineOrder::read() const {
  Mark mark;
  std::ignore = ::pread(file_.get(), &mark, sizeof mark, 0);
  return mark;
}

bool LineOrder::print(std::uint64_t place, std::string_view lines,
                      const std::function<bool(std::string_view)>& write) const {
  Time deadline = Time::clock::now() + kLongestGap;
  for (std::uint64_t reached = read().printed_bytes;
       reached < place && Time::clock::now() < deadline;) {
    if (signals().kill) return false;
    std::this_thread::sleep_for(kLookGap);
    if (const std::uint64_t now = read().printed_bytes; std::exchange(reached, now) < now)
      deadline = Time::clock::now() + kLongestGap;
  }
  while (::flock(file_.get(), LOCK_EX) != 0 && errno == EINTR) continue;
  Mark mark = read();
  mark.gaps += mark.printed_bytes < place ? 1 : 0;
  const std::size_t old = std::min(std::max(mark.printed_bytes, place) - place, lines.size());
  if (mark.gaps > 0 && old > 0) append_lines(job_ / kUnreadOutputFile, lines.substr(0, old));
  const bool is_written = old == lines.size() || write(lines.substr(old));
  if (is_written) mark.printed_bytes = std::max(mark.printed_bytes, place + lines.size());
  std::ignore = ::pwrite(file_.get(), &mark, sizeof mark, 0);
  ::flock(file_.get(), LOCK_UN);
  return is_written;
}

}  // namespace polder::remote
