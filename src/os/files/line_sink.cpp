#include "os/files/line_sink.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <climits>
#include <utility>

#include "os/descriptor.hpp"

namespace polder {
namespace {

constexpr int kLookGapMs = 100;
constexpr std::uintmax_t kLongRefugeBytes = std::uintmax_t{16} << 20;
constexpr std::string_view kEraseProgressLine = "\x1b[K";

std::error_code last_error() { return {errno, std::generic_category()}; }

bool await_room(int descriptor, int patience_ms) {
  pollfd writable{.fd = descriptor, .events = POLLOUT};
  return ::poll(&writable, 1, patience_ms) > 0;
}

// Also true of what is no pipe, has lost its reader, or cannot grow so large.
bool has_room_for_long_line(int pipe, std::size_t size) {
  // Each two pages of a pipe hold more than one page of bytes.
  const auto needed = [size](int unread) { return size + 2 * (std::size_t{PIPE_BUF} + unread); };
  int capacity = ::fcntl(pipe, F_GETPIPE_SZ);
  if (capacity > 0 && std::cmp_less(capacity, needed(0)))
    capacity = ::fcntl(pipe, F_SETPIPE_SZ, needed(0));
  int unread = 0;
  pollfd broken{.fd = pipe};
  return capacity < 0 || ::ioctl(pipe, FIONREAD, &unread) < 0 ||
         std::cmp_greater_equal(capacity, needed(unread)) || ::poll(&broken, 1, 1) > 0;
}

// Leaves in `text` what was not written.
std::error_code write_some(int descriptor, std::string_view& text) {
  while (!text.empty()) {
    const ssize_t written = ::write(descriptor, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      await_room(descriptor, -1);
    } else if (errno != EINTR) {
      return last_error();
    }
  }
  return {};
}

// Of several writers, only one does.
void set_aside_if_long(const std::filesystem::path& path) {
  const auto is_long = [&] {
    std::error_code missing;
    return std::filesystem::file_size(path, missing) > kLongRefugeBytes && !missing;
  };
  if (!is_long()) return;
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0 || !is_long()) return;
  std::error_code ignored;
  std::filesystem::rename(path, path.string() + ".old", ignored);
}

// As many whole lines as a pipe takes in one piece, or else one long line.
std::string_view first_piece(std::string_view lines) {
  if (lines.size() <= PIPE_BUF) return lines;
  std::size_t end = lines.rfind('\n', PIPE_BUF - 1);
  if (end == lines.npos) end = lines.find('\n');
  return end == lines.npos ? lines : lines.substr(0, end + 1);
}

}  // namespace

std::error_code write_fully(int descriptor, std::string_view text) {
  return write_some(descriptor, text);
}

// A disk that fills up takes part of a line. That is cut off again, unless others have written
// since.
std::error_code write_all_or_none(int file, std::string_view lines) {
  std::string_view rest = lines;
  const std::error_code error = write_some(file, rest);
  if (!error || rest.size() == lines.size()) return error;
  const off_t end = ::lseek(file, 0, SEEK_CUR);
  const off_t start = end - static_cast<off_t>(lines.size() - rest.size());
  if (struct stat status{};
      ::fstat(file, &status) == 0 && status.st_size == end && ::ftruncate(file, start) == 0) {
    ::lseek(file, start, SEEK_SET);
  }
  return error;
}

std::error_code append_lines(const std::filesystem::path& file, std::string_view lines,
                             mode_t mode) {
  const Descriptor opened(::open(file.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, mode));
  return opened ? write_all_or_none(opened.get(), lines) : last_error();
}

std::error_code append_durably(const std::filesystem::path& file, std::string_view lines) {
  const Descriptor opened(::open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!opened) return last_error();
  if (const std::error_code error = write_all_or_none(opened.get(), lines)) return error;
  return ::fdatasync(opened.get()) == 0 ? std::error_code() : last_error();
}

LineSink::LineSink(int descriptor, std::filesystem::path refuge, Divert divert,
                   std::function<bool()> gives_up)
    : descriptor_(descriptor),
      refuge_(std::move(refuge)),
      divert_(divert),
      gives_up_(std::move(gives_up)),
      is_terminal_(::isatty(descriptor) != 0) {
  struct stat status {};
  is_file_ = ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

std::error_code LineSink::write(std::string_view lines, const OnPiece& on_piece) {
  if (!is_diverted_) {
    const std::error_code error = write_to_stream(lines, on_piece);
    if (!error || error == std::errc::operation_canceled) return error;
    const bool is_unread = error == std::errc::broken_pipe ||
                           error == std::errc::connection_reset ||
                           (is_terminal_ && error == std::errc::io_error);
    if (!is_unread && divert_ == Divert::kIfUnread) return error;
    is_diverted_ = true;
  }
  if (divert_ == Divert::kOnAnyFailure) set_aside_if_long(refuge_);
  return append_lines(refuge_, lines);
}

std::error_code LineSink::sync() const {
  if (is_file_ && ::fdatasync(descriptor_) != 0) return last_error();
  if (!is_diverted_) return {};
  const Descriptor refuge(::open(refuge_.c_str(), O_WRONLY | O_CLOEXEC));
  return refuge && ::fdatasync(refuge.get()) == 0 ? std::error_code() : last_error();
}

// Leaves in `lines` those that were not written.
std::error_code LineSink::write_to_stream(std::string_view& lines, const OnPiece& on_piece) const {
  if (is_file_) return write_all_or_none(descriptor_, lines);
  while (!lines.empty()) {
    if (gives_up_()) return std::make_error_code(std::errc::operation_canceled);
    if (!await_room(descriptor_, kLookGapMs)) continue;
    const std::string_view piece = first_piece(lines);
    if (piece.size() > PIPE_BUF && !has_room_for_long_line(descriptor_, piece.size())) continue;
    const std::error_code error = write_fully(
        descriptor_, is_terminal_ ? std::string(kEraseProgressLine).append(piece) : piece);
    if (error) return error;
    lines.remove_prefix(piece.size());
    if (on_piece) on_piece(piece.size());
  }
  return {};
}

void reserve_standard_streams() {
  Descriptor null;
  do null = Descriptor(::open("/dev/null", O_RDONLY));
  while (null && null.get() <= STDERR_FILENO && null.release() >= 0);
}

}  // namespace polder
