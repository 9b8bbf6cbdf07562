#include "agent/output/line_log.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/signals.hpp"
#include "model/bytes.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkPrefix = ".polder-printed-";
constexpr Duration kRoomLookGap = std::chrono::milliseconds(100);
constexpr std::size_t kPieceBytes = std::size_t{256} << 10;

// A damaged one counts as lost, since it might pass lines off as printed.
struct StoredMark {
  PrintedMark mark;
  Digest checksum{};  // zero in a mark of release 0.4.0

  Digest sum() const { return digest_of(std::as_bytes(std::span(&mark, 1))); }
  bool is_sound() const { return checksum == Digest() ? mark.is_well_formed() : checksum == sum(); }
};

// Whole lines, or nothing at the end.
std::string read_piece(std::ifstream& file) {
  std::string piece;
  for (std::string line; piece.size() < kPieceBytes && std::getline(file, line);)
    piece += file.eof() ? line : line + '\n';
  return piece;
}

std::vector<HeldLines> held_in(const LineFolders& folders) {
  std::vector<HeldLines> all = held_lines(folders.own);
  std::ranges::move(held_lines(folders.archive), std::back_inserter(all));
  std::ranges::sort(all);
  return all;
}

// The job can do without all but the first.
std::vector<Descriptor> open_marks(const std::vector<fs::path>& paths) {
  std::vector<Descriptor> files;
  for (const fs::path& path : paths) {
    Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    const int error = file ? ::posix_fallocate(file.get(), 0, sizeof(StoredMark)) : errno;
    if (error == 0) files.push_back(std::move(file));
    if (files.empty())
      throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
  }
  return files;
}

}  // namespace

// Locks the mark, and reads what others have added to it. It is written in place, so that needs no
// room on the disk.
class LineLog::Turn {
 public:
  explicit Turn(LineLog& log) {
    if (log.files_.empty()) log.files_ = open_marks(log.mark_paths());
    file_ = log.files_.front().get();
    while (::flock(file_, LOCK_EX) != 0 && errno == EINTR) continue;
    for (const Descriptor& file : log.files_) {
      StoredMark found;
      std::ignore = ::pread(file.get(), &found, sizeof found, 0);
      if (found.is_sound()) log.mark_.add(found.mark);
    }
  }
  Turn(const Turn&) = delete;
  ~Turn() { ::flock(file_, LOCK_UN); }

 private:
  int file_ = -1;
};

std::vector<fs::path> LineLog::mark_paths() const {
  const std::string name = fmt::format("{}{:016x}", kMarkPrefix, index(job_));
  if (folders_.archive.empty()) return {folders_.own / name};
  return {folders_.archive / name, folders_.own / name};
}

std::vector<HeldLines> LineLog::held() const {
  std::vector<HeldLines> all = held_in(folders_);
  std::erase_if(all, [&](const HeldLines& held) { return held.place.job != job_; });
  return all;
}

// A mark that a power cut took back would make a gap of lines that are printed.
void LineLog::note(bool syncs) {
  StoredMark stored{mark_};
  stored.checksum = stored.sum();
  for (const Descriptor& file : files_) {
    std::ignore = ::pwrite(file.get(), &stored, sizeof stored, 0);
    if (syncs) ::fdatasync(file.get());
  }
}

void LineLog::begin(std::uint64_t run, std::uint64_t byte, std::uint64_t delivered) {
  const Turn turn(*this);
  if (const auto end = mark_.end_of(run); end && (*end != byte || delivered == 0)) return;
  mark_.add({run, byte + delivered, byte + delivered});
  note(true);
}

bool LineLog::write_new(LinePlace place, std::string_view lines, const WriteLines& write) {
  const auto [job, run, first] = place;
  const std::uint64_t end = first + lines.size();
  if (mark_.end_of(run).value_or(first) < first) {
    ++mark_.gaps;
    mark_.add({run, first, first});
    note(true);
  }
  for (auto part = mark_.first_new({run, first, end}); part.from < part.to;
       part = mark_.first_new({run, part.to, end})) {
    const std::string_view text = lines.substr(part.from - first, part.to - part.from);
    PrintedMark::Stretch written{part.run, part.from, part.from};
    const auto note_piece = [&](std::size_t bytes) {
      written.to += bytes;
      mark_.add(written);
      note(false);
    };
    const bool is_late = mark_.has_printed_beyond(run, part.from, present_run_);
    if (is_late ? !!append_lines(folders_.own / kUnreadOutputFile, text) : !write(text, note_piece))
      return false;
    mark_.add(part);
    note(true);
  }
  return true;
}

bool LineLog::write_file(const HeldLines& held, const WriteLines& write) {
  std::ifstream file(held.path);
  for (LinePlace place = held.place; file.good();) {
    const std::string piece = read_piece(file);
    if (!write_new(place, piece, write)) return false;
    place = place + piece.size();
  }
  if (file.eof()) fs::remove(held.path);
  return file.eof();
}

void LineLog::write_held(const WriteLines& write, std::uint64_t run) {
  for (const HeldLines& lines : held()) {
    const LinePlace& place = lines.place;
    const bool is_due = place.byte <= mark_.end_of(place.run).value_or(place.byte) ||
                        place.run < run ||
                        mark_.has_printed_beyond(place.run, place.byte, present_run_);
    if (!is_due || !write_file(lines, write)) return;
  }
}

bool LineLog::print(LinePlace place, std::string_view lines, const WriteLines& write) {
  {
    const Turn turn(*this);
    const auto is_due = [&] { return place.byte <= mark_.end_of(place.run).value_or(place.byte); };
    if (!is_due()) write_held(write, 0);
    if (is_due()) {
      if (!write_new(place, lines, write)) return false;
      write_held(write, 0);
      return true;
    }
  }
  if (!hold(place, lines)) return false;
  catch_up(write);  // another may have filled the gap meanwhile
  return true;
}

bool LineLog::hold(LinePlace place, std::string_view lines) {
  for (;; std::this_thread::sleep_for(kRoomLookGap)) {
    const Turn turn(*this);
    const auto part = mark_.first_new({place.run, place.byte, place.byte + lines.size()});
    if (part.from == part.to && place.byte <= mark_.end_of(place.run).value_or(0)) return true;
    if (!hold_lines(folders_.own, place, lines)) return true;
    if (signals().kill) return false;
  }
}

void LineLog::catch_up(const WriteLines& write, std::uint64_t run) {
  if (!holds_lines()) return;
  const Turn turn(*this);
  write_held(write, run);
}

bool LineLog::holds_lines(std::uint64_t before_run) const {
  const std::vector<HeldLines> all = held();
  return !all.empty() && all.front().place.run < before_run;
}

bool LineLog::take_gaps() {
  if (std::ranges::none_of(mark_paths(), [](const fs::path& path) { return fs::exists(path); }))
    return false;
  const Turn turn(*this);
  if (std::exchange(mark_.reported_gaps, mark_.gaps) == mark_.gaps) return false;
  note(true);
  return true;
}

bool LineLog::set_other_jobs_aside() const {
  std::set<JobId> others;
  for (const HeldLines& held : held_in(folders_)) others.insert(held.place.job);
  others.erase(job_);
  bool has_set_aside = false;
  const auto set_aside = [&](std::string_view lines, const LineSink::OnPiece&) {
    has_set_aside = true;
    return !append_lines(folders_.own / kUnreadOutputFile, lines);
  };
  for (const JobId other : others) LineLog(folders_, other).catch_up(set_aside, kAllRuns);
  for (const fs::path& own : mark_paths()) {
    for (const fs::path& path : list_directory(own.parent_path())) {
      if (path.filename().string().starts_with(kMarkPrefix) && path != own) fs::remove(path);
    }
  }
  return has_set_aside;
}

void LineLog::forget_mark() const {
  for (const fs::path& path : mark_paths()) fs::remove(path);
}

}  // namespace polder
