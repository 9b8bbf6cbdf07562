#include "os/files/files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <vector>

#include "os/compression/packing.hpp"
#include "os/descriptor.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

thread_local std::atomic<std::uint64_t>* progress_of_this_thread = nullptr;

void sync_parent_of(const fs::path& path) {
  const fs::path parent = fs::absolute(path).parent_path();
  const std::string what = fmt::format("cannot sync {}", parent.string());
  const Descriptor directory(checked(::open(parent.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(::fsync(directory.get()), what);
}

// Writes a file from its start, and never runs far ahead of the disk. So no call waits for more
// than a few instalments, not even the sync at the end.
class PacedWriter {
 public:
  PacedWriter(int file, std::string_view what) : file_(file), what_(what) {}

  void write(std::span<const std::string_view> parts) {
    for (std::string_view part : parts) {
      while (!part.empty()) {
        const std::size_t size = std::min(part.size(), kInstalment - end_ % kInstalment);
        vectors_.push_back({const_cast<char*>(part.data()), size});
        part.remove_prefix(size);
        end_ += size;
        if (end_ % kInstalment == 0) finish_instalment();
      }
    }
    write_vectors();
  }

  // A dormant piece is expanded only for as long as it is being written.
  void write(const Blob& pieces) {
    std::vector<std::byte> scratch;
    std::vector<std::string_view> parts;
    for (const Piece& piece : pieces) {
      const Bytes bytes = peek(*piece, scratch);
      parts.push_back(chars_in(bytes));
      if (bytes.data() == scratch.data()) write(std::exchange(parts, {}));
    }
    write(parts);
  }

 private:
  static constexpr std::size_t kInstalment = std::size_t{8} << 20;
  static constexpr std::size_t kMostAhead = 4 * kInstalment;

  void write_vectors() {
    for (std::span<iovec> rest = vectors_; !rest.empty();) {
      const auto count = static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX));
      auto written = static_cast<std::size_t>(checked(::writev(file_, rest.data(), count), what_));
      note_progress();
      for (; !rest.empty() && written >= rest[0].iov_len; rest = rest.subspan(1)) {
        written -= rest[0].iov_len;
      }
      if (written > 0) {
        rest[0] = {static_cast<char*>(rest[0].iov_base) + written, rest[0].iov_len - written};
      }
    }
    vectors_.clear();
  }

  void finish_instalment() {
    write_vectors();
    flush(end_, SYNC_FILE_RANGE_WRITE);
    if (end_ > kMostAhead) flush(end_ - kMostAhead, SYNC_FILE_RANGE_WAIT_BEFORE);
  }

  void flush(std::size_t end, unsigned how) const {
    checked(::sync_file_range(file_, static_cast<off_t>(end - kInstalment), kInstalment, how),
            what_);
  }

  int file_;
  std::string_view what_;
  std::vector<iovec> vectors_;
  std::size_t end_ = 0;
};

class MappedPiece : public Buffer {
 public:
  MappedPiece(std::shared_ptr<std::byte> file, std::size_t offset, std::size_t size)
      : Buffer({file.get() + offset, size}), file_(std::move(file)) {}

  bool is_on_disk() const override { return true; }

 private:
  std::shared_ptr<std::byte> file_;
};

}  // namespace

void count_progress_in(std::atomic<std::uint64_t>& count) { progress_of_this_thread = &count; }

void note_progress() {
  if (progress_of_this_thread != nullptr) ++*progress_of_this_thread;
}

MappedFile::MappedFile(int file, std::size_t size, std::string_view what) {
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
  checked(address == MAP_FAILED ? -1 : 0, what);
  start_ = {static_cast<std::byte*>(address), [size](std::byte* start) { ::munmap(start, size); }};
}

Piece MappedFile::piece(std::size_t offset, std::size_t size) const {
  return std::make_shared<MappedPiece>(start_, offset, size);
}

void write_durably(const fs::path& path, std::span<const std::string_view> parts,
                   const Blob& pieces) {
  const std::string what = fmt::format("cannot write {}", path.string());
  const fs::path temporary = fs::path(path) += kTemporarySuffix;
  ::unlink(temporary.c_str());  // a leftover might have a wider mode
  const Descriptor file(
      checked(::open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), what));
  try {
    PacedWriter writer(file.get(), what);
    writer.write(parts);
    writer.write(pieces);
    checked(::fsync(file.get()), what);
    checked(::rename(temporary.c_str(), path.c_str()), what);
  } catch (const std::system_error&) {
    ::unlink(temporary.c_str());
    throw;
  }
  sync_parent_of(path);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);  // it is seldom read again
}

void write_durably(const fs::path& path, std::string_view content) {
  write_durably(path, std::span(&content, 1));
}

void rename_durably(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  sync_parent_of(to);
}

// A client's cache may answer a folder's sync, but no question about space.
void call_on_storage(const std::filesystem::path& directory) {
  std::error_code ignored;
  [[maybe_unused]] const auto space = std::filesystem::space(directory, ignored);
  const Descriptor folder(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  ::fsync(folder.get());
}

void create_directories_durably(const fs::path& path) {
  fs::path made;
  for (const fs::path& name : fs::absolute(path)) {
    made /= name;
    if (!fs::is_directory(made) && fs::create_directory(made)) sync_parent_of(made);
  }
}

Blob copy_to_disk(const fs::path& directory, const Blob& pieces) {
  const std::string what = fmt::format("cannot write to {}", directory.string());
  std::string name = (directory / "XXXXXX").string().append(kTemporarySuffix);
  const Descriptor file(
      checked(::mkostemps(name.data(), kTemporarySuffix.size(), O_CLOEXEC), what));
  ::unlink(name.c_str());

  // Each piece is followed by enough of this to align the next, and so the file is never empty.
  static constexpr std::array<char, 64> kPadding{};
  std::vector<std::string_view> parts;
  std::vector<std::size_t> offsets{0};
  for (const Piece& piece : pieces) {
    parts.emplace_back(reinterpret_cast<const char*>(piece->bytes().data()), piece->size());
    parts.emplace_back(kPadding.data(), kPadding.size() - piece->size() % kPadding.size());
    offsets.push_back(offsets.back() + piece->size() + parts.back().size());
  }
  PacedWriter(file.get(), what).write(parts);
  checked(::fdatasync(file.get()), what);  // a disk may refuse only now what it seemed to take

  const MappedFile mapped(file.get(), offsets.back(), what);
  Blob copies;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    copies.push_back(mapped.piece(offsets[at], pieces[at]->size()));
    if (const auto digest = pieces[at]->known_digest()) copies.back()->adopt_digest(*digest);
  }
  return copies;
}

void cut_to_whole_lines(const std::filesystem::path& path) {
  constexpr std::streamoff kLongestTail = std::streamoff{16} << 20;
  std::ifstream file(path, std::ios::ate);
  const std::streamoff size = file.tellg();
  if (size <= 0) return;
  const std::streamoff start = std::max<std::streamoff>(size - kLongestTail, 0);
  std::string tail(size - start, '\0');
  if (!file.seekg(start).read(tail.data(), std::ssize(tail))) return;
  const std::size_t whole = tail.rfind('\n') + 1;
  if (whole == tail.size() || (whole == 0 && start > 0)) return;
  std::error_code ignored;
  std::filesystem::resize_file(path, start + whole, ignored);
}

std::string read_file(const fs::path& path) {
  const std::string what = fmt::format("cannot read {}", path.string());
  const Descriptor file(checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), what));
  std::string content;
  std::array<char, 16384> buffer;
  while (const ssize_t count = checked(::read(file.get(), buffer.data(), buffer.size()), what)) {
    content.append(buffer.data(), static_cast<std::size_t>(count));
  }
  return content;
}

std::vector<fs::path> list_directory(const fs::path& path) {
  std::error_code error;
  const fs::directory_iterator entries(path, error);
  if (error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory)
    return {};
  if (error) throw std::system_error(error, "cannot list " + path.string());
  return {entries, fs::directory_iterator()};
}

}  // namespace polder
