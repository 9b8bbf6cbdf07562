#include "cli/remote/line_order.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/signals.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kPrefix = ".polder-printed-";
constexpr Duration kLookGap = 20ms;

std::vector<fs::path> marks_in(const fs::path& job) {
  std::vector<fs::path> marks = list_directory(job);
  std::erase_if(
      marks, [](const fs::path& path) { return !path.filename().native().starts_with(kPrefix); });
  return marks;
}

}  // namespace

LineOrder::LineOrder(const fs::path& job, const std::string& run, Duration longest_gap)
    : job_(job),
      longest_gap_(longest_gap),
      file_(checked(::open((job / (kPrefix + run)).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                    "cannot write in " + job.string())) {
  if (const int error = ::posix_fallocate(file_.get(), 0, sizeof(Mark)))
    throw std::system_error(error, std::generic_category(), "cannot write in " + job.string());
}

bool LineOrder::has_gaps(const fs::path& job) {
  for (const fs::path& path : marks_in(job)) {
    Mark mark;
    read_file(path).copy(reinterpret_cast<char*>(&mark), sizeof mark);
    if (mark.gaps == 0) fs::remove(path);
  }
  return !marks_in(job).empty();
}

void LineOrder::forget(const fs::path& job) {
  for (const fs::path& path : marks_in(job)) fs::remove(path);
}

LineOrder::Mark LineOrder::read() const {
  Mark mark;
  std::ignore = ::pread(file_.get(), &mark, sizeof mark, 0);
  return {std::max(mark.printed_bytes, own_.printed_bytes), std::max(mark.gaps, own_.gaps)};
}

bool LineOrder::print(std::uint64_t place, std::string_view lines,
                      const std::function<bool(std::string_view)>& write) {
  Time deadline = Time::clock::now() + longest_gap_;
  for (std::uint64_t reached = read().printed_bytes;
       reached < place && Time::clock::now() < deadline;) {
    if (signals().kill) return false;
    std::this_thread::sleep_for(kLookGap);
    if (const std::uint64_t now = read().printed_bytes; std::exchange(reached, now) < now)
      deadline = Time::clock::now() + longest_gap_;
  }
  while (::flock(file_.get(), LOCK_EX) != 0 && errno == EINTR) continue;
  Mark mark = read();
  mark.gaps += mark.printed_bytes < place ? 1 : 0;
  const std::size_t old = std::min(std::max(mark.printed_bytes, place) - place, lines.size());
  if (mark.gaps > 0 && old > 0) append_lines(job_ / kUnreadOutputFile, lines.substr(0, old));
  const bool is_written = old == lines.size() || write(lines.substr(old));
  if (is_written) mark.printed_bytes = std::max(mark.printed_bytes, place + lines.size());
  own_ = mark;
  std::ignore = ::pwrite(file_.get(), &mark, sizeof mark, 0);
  ::flock(file_.get(), LOCK_UN);
  return is_written;
}

}  // namespace polder::remote
