#include "os/files/files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "os/compression/packing.hpp"
#include "os/descriptor.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

void sync_parent_of(const fs::path& path) {
  const fs::path parent = fs::absolute(path).parent_path();
  const std::string what = fmt::format("cannot sync {}", parent.string());
  const Descriptor directory(checked(::open(parent.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(::fsync(directory.get()), what);
}

void write_all(int file, std::span<const std::string_view> parts, std::string_view what) {
  std::vector<iovec> vectors;
  for (const std::string_view part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
  }
  for (std::span<iovec> rest = vectors; !rest.empty();) {
    const auto count = static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX));
    auto written = static_cast<std::size_t>(checked(::writev(file, rest.data(), count), what));
    for (; !rest.empty() && written >= rest[0].iov_len; rest = rest.subspan(1)) {
      written -= rest[0].iov_len;
    }
    if (written > 0) {
      rest[0] = {static_cast<char*>(rest[0].iov_base) + written, rest[0].iov_len - written};
    }
  }
}

// A dormant piece is expanded only for as long as it is being written.
void write_pieces(int file, const Blob& pieces, std::string_view what) {
  std::vector<std::byte> scratch;
  std::vector<std::string_view> parts;
  for (const Piece& piece : pieces) {
    const Bytes bytes = peek(*piece, scratch);
    parts.push_back(chars_in(bytes));
    if (bytes.data() == scratch.data()) write_all(file, std::exchange(parts, {}), what);
  }
  write_all(file, parts, what);
}

class MappedPiece : public Buffer {
 public:
  MappedPiece(std::shared_ptr<std::byte> file, std::size_t offset, std::size_t size)
      : Buffer({file.get() + offset, size}), file_(std::move(file)) {}

  bool is_on_disk() const override { return true; }

 private:
  std::shared_ptr<std::byte> file_;
};

}  // namespace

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
    write_all(file.get(), parts, what);
    write_pieces(file.get(), pieces, what);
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
  write_all(file.get(), parts, what);
  checked(::fdatasync(file.get()), what);  // a disk may refuse only now what it seemed to take

  const MappedFile mapped(file.get(), offsets.back(), what);
  Blob copies;
  for (std::size_t at = 0; at < pieces.size(); ++at) {
    copies.push_back(mapped.piece(offsets[at], pieces[at]->size()));
    if (const auto digest = pieces[at]->known_digest()) copies.back()->adopt_digest(*digest);
  }
  return copies;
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
