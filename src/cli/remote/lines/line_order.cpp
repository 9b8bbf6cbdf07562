#include "cli/remote/lines/line_order.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/output/held_lines.hpp"
#include "agent/signals.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".polder-printed-";
constexpr Duration kRoomLookGap = std::chrono::milliseconds(100);
constexpr std::size_t kPieceBytes = std::size_t{256} << 10;

fs::path mark_path(const fs::path& job, const std::string& run) {
  return job / (std::string(kPrefix) + run);
}

class Turn {
 public:
  explicit Turn(const Descriptor& file) : file_(file.get()) {
    while (::flock(file_, LOCK_EX) != 0 && errno == EINTR) continue;
  }
  Turn(const Turn&) = delete;
  ~Turn() { ::flock(file_, LOCK_UN); }

 private:
  int file_;
};

// Whole lines, or nothing at the end.
std::string read_piece(std::ifstream& file) {
  std::string piece;
  for (std::string line; piece.size() < kPieceBytes && std::getline(file, line);)
    piece += file.eof() ? line : line + '\n';
  return piece;
}

}  // namespace

LineOrder::LineOrder(const fs::path& job, std::string run, std::uint64_t start)
    : job_(job), run_(std::move(run)) {
  const fs::path path = mark_path(job_, run_);
  const bool is_new = !fs::exists(path);
  file_ = Descriptor(checked(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                             "cannot write in " + job.string()));
  if (const int error = ::posix_fallocate(file_.get(), 0, sizeof(Mark)))
    throw std::system_error(error, std::generic_category(), "cannot write in " + job.string());
  if (!is_new || start == 0) return;
  const Turn turn(file_);
  Mark mark = read();
  if (mark.printed_bytes > 0) return;
  (start == kUnknownStart ? mark.start : mark.printed_bytes) = start;
  keep(mark);
}

std::set<std::string> LineOrder::runs_in(const fs::path& job) {
  std::set<std::string> runs;
  for (const fs::path& path : list_directory(job)) {
    if (const std::string name = path.filename(); name.starts_with(kPrefix))
      runs.insert(name.substr(kPrefix.size()));
  }
  return runs;
}

LineOrder::Mark LineOrder::read() const {
  Mark mark;
  std::ignore = ::pread(file_.get(), &mark, sizeof mark, 0);
  return {std::max(mark.printed_bytes, own_.printed_bytes), std::max(mark.gaps, own_.gaps),
          std::max(mark.reported_gaps, own_.reported_gaps),
          own_.printed_bytes > 0 ? own_.start : mark.start, std::max(mark.owner, own_.owner)};
}

void LineOrder::note(const Mark& mark) {
  own_ = mark;
  std::ignore = ::pwrite(file_.get(), &mark, sizeof mark, 0);
}

// A mark that a power cut took back would make a gap of lines that are printed.
void LineOrder::keep(const Mark& mark) {
  note(mark);
  ::fdatasync(file_.get());
}

bool LineOrder::write_new(std::uint64_t place, std::string_view lines, const WriteLines& write) {
  Mark mark = read();
  if (mark.start == kUnknownStart) {
    if (lines.empty()) return true;
    mark.start = mark.printed_bytes = place;
  }
  mark.gaps += mark.printed_bytes < place ? 1 : 0;
  const std::size_t old = std::min(std::max(mark.printed_bytes, place) - place, lines.size());
  if ((mark.gaps > 0 || place < mark.start) && old > 0)
    append_lines(job_ / kUnreadOutputFile, lines.substr(0, old));
  if (place + lines.size() <= mark.printed_bytes) return true;
  mark.printed_bytes = place + old;
  const auto note_piece = [&](std::size_t bytes) {
    mark.printed_bytes += bytes;
    note(mark);
  };
  if (!write(lines.substr(old), note_piece)) return false;
  mark.printed_bytes = place + lines.size();
  keep(mark);
  return true;
}

void LineOrder::write_held(const WriteLines& write, Gaps gaps) {
  for (const HeldLines& held : held_lines(job_)) {
    if (held.run != run_) continue;
    if (held.place > printed_bytes() && gaps == Gaps::kAwait) return;
    std::ifstream file(held.path);
    std::uint64_t place = held.place;
    while (file.good()) {
      const std::string piece = read_piece(file);
      if (!write_new(place, piece, write)) return;
      place += piece.size();
    }
    if (!file.eof()) return;
    fs::remove(held.path);
  }
}

bool LineOrder::print(std::uint64_t place, std::string_view lines, const WriteLines& write) {
  for (;; std::this_thread::sleep_for(kRoomLookGap)) {
    const Turn turn(file_);
    if (place > printed_bytes()) write_held(write, Gaps::kAwait);
    if (place <= printed_bytes()) {
      if (!write_new(place, lines, write)) return false;
      write_held(write, Gaps::kAwait);
      return true;
    }
    if (!hold_lines(job_, run_, place, lines)) return true;
    if (signals().kill) return false;
  }
}

bool LineOrder::hold(std::uint64_t place, std::string_view lines) {
  for (; !signals().kill; std::this_thread::sleep_for(kRoomLookGap)) {
    const Turn turn(file_);
    if (!hold_lines(job_, run_, place, lines)) return true;
  }
  return false;
}

void LineOrder::note_owner(JobId job) {
  const auto is_news = [&] { return owner() != job && (owner() == JobId{} || job == kDisowned); };
  if (!is_news()) return;
  const Turn turn(file_);
  if (!is_news()) return;
  Mark mark = read();
  mark.owner = job;
  keep(mark);
}

void LineOrder::catch_up(const WriteLines& write, Gaps gaps) {
  const Turn turn(file_);
  write_held(write, gaps);
}

bool LineOrder::holds_lines() const {
  return std::ranges::count(held_lines(job_), run_, &HeldLines::run) > 0;
}

bool LineOrder::take_gaps() {
  const Turn turn(file_);
  Mark mark = read();
  if (std::exchange(mark.reported_gaps, mark.gaps) == mark.gaps) return false;
  keep(mark);
  return true;
}

void LineOrder::forget() { fs::remove(mark_path(job_, run_)); }

}  // namespace polder::remote
