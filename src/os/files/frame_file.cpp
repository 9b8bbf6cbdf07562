#include "os/files/frame_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <bit>
#include <map>
#include <set>
#include <vector>

#include "model/errors.hpp"
#include "model/operations.hpp"
#include "os/descriptor.hpp"
#include "os/files/files.hpp"
#include "os/files/reserve.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 8> kMagic{'P', 'O', 'L', 'D', 'E', 'R', '\r', '\n'};

struct Front {
  std::array<char, 8> magic = kMagic;
  std::uint32_t version = kFormatVersion;
  std::uint32_t label_bytes = 0;
  std::uint64_t header_bytes = 0;
  std::uint64_t attachments = 0;
  std::uint64_t file_bytes = 0;
  Digest label{};
  Digest header{};
  Digest table{};
  Digest front{};  // of all the fields before it
};

struct Entry {
  std::uint64_t size = 0;
  Digest digest{};

  auto operator<=>(const Entry&) const = default;
};

static_assert(sizeof(Front) == 104 && sizeof(Entry) == 24);

template <class Range>
std::span<const std::byte> bytes_of(const Range& range) {
  return std::as_bytes(std::span(range));
}

std::span<const std::byte> bytes_of(const Front& front) {
  return std::as_bytes(std::span(&front, 1));
}

Digest checksum_of(const Front& front) {
  return digest_of(bytes_of(front).first(offsetof(Front, front)));
}

// Reads the parts in order. No length is believed that the file is too short for.
class Reader {
 public:
  explicit Reader(const fs::path& path)
      : what_(fmt::format("cannot read {}", path.string())),
        file_(checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), what_)),
        left_(static_cast<std::uint64_t>(checked(::lseek(file_.get(), 0, SEEK_END), what_))) {
    const std::uint64_t file_bytes = left_;
    read(std::as_writable_bytes(std::span(&front_, 1)));
    require(front_.magic == kMagic, "it is not a Polder file");
    require(front_.front == checksum_of(front_), "it is corrupt");
    if (front_.version > kFormatVersion) {
      throw OtherFormat(
          fmt::format("{}: it has format {}, and this Polder reads only formats up to {}", what_,
                      front_.version, kFormatVersion));
    }
    require(front_.file_bytes == file_bytes, "it has the wrong length");
  }

  std::uint32_t version() const { return front_.version; }
  std::string label() { return part<std::string>(front_.label_bytes, front_.label); }

  Frame frame(Allocator& allocator) {
    return frame_of([&](const Entry& entry) {
      auto buffer = allocator.allocate(entry.size);
      read_piece(entry, buffer->bytes());
      return buffer;
    });
  }

  // A failing disk is an error to a read, but a signal to a mapping. So the checks read.
  Frame mapped_frame() {
    const MappedFile mapped(file_.get(), front_.file_bytes, what_);
    std::vector<std::byte> scratch(kMaxPieceBytes);
    return frame_of([&](const Entry& entry) {
      const auto offset = static_cast<std::size_t>(at_);
      read_piece(entry, std::span(scratch).first(entry.size));
      return mapped.piece(offset, entry.size);
    });
  }

 private:
  template <class NextPiece>
  Frame frame_of(NextPiece next_piece) {
    Frame frame{.header = part<std::string>(front_.header_bytes, front_.header)};
    std::map<Entry, Piece> pieces;
    for (const Entry& entry : part<std::vector<Entry>>(front_.attachments, front_.table)) {
      Piece& piece = pieces[entry];
      require(entry.size <= kMaxPieceBytes, "a piece is too long");
      if (!piece) piece = next_piece(entry);
      piece->adopt_digest(entry.digest);
      frame.attachments.push_back(piece);
    }
    require(left_ == 0, "it has bytes left over");
    return frame;
  }

  void require(bool condition, std::string_view otherwise) const {
    if (!condition) throw Malformed(fmt::format("{}: {}", what_, otherwise));
  }

  void read_piece(const Entry& entry, std::span<std::byte> out) {
    read(out);
    require(digest_of(out) == entry.digest, "it is corrupt");
  }

  template <class Container>
  Container part(std::uint64_t count, const Digest& digest) {
    require(count <= left_ / sizeof(typename Container::value_type), "it is cut short");
    Container elements(count, typename Container::value_type{});
    read(std::as_writable_bytes(std::span(elements)));
    require(digest_of(bytes_of(elements)) == digest, "it is corrupt");
    return elements;
  }

  void read(std::span<std::byte> out) {
    while (!out.empty()) {
      const ssize_t count = checked(::pread(file_.get(), out.data(), out.size(), at_), what_);
      require(count > 0, "it is cut short");
      note_progress();
      at_ += count;
      left_ -= static_cast<std::uint64_t>(count);
      out = out.subspan(static_cast<std::size_t>(count));
    }
  }

  std::string what_;
  Descriptor file_;
  std::uint64_t left_;
  off_t at_ = 0;
  Front front_;
};

}  // namespace

void write_frame_file(const fs::path& path, std::string_view label, const Frame& frame,
                      Reserve* reserve) {
  POLDER_ASSERT(label.size() <= kMaxLabelBytes && (!reserve || frame.attachments.empty()));
  std::vector<Entry> table;
  for (const Piece& piece : frame.attachments) table.push_back({piece->size(), piece->digest()});
  Front front{.label_bytes = static_cast<std::uint32_t>(label.size()),
              .header_bytes = frame.header.size(),
              .attachments = table.size(),
              .label = digest_of(bytes_of(label)),
              .header = digest_of(bytes_of(frame.header)),
              .table = digest_of(bytes_of(table))};

  const std::vector<std::string_view> parts{chars_in(bytes_of(front)), label, frame.header,
                                            chars_in(bytes_of(table))};
  // A save and its publications share most of their pieces.
  Blob pieces;
  for (std::set<Entry> written; const Piece& piece : frame.attachments) {
    const bool is_new = written.insert({piece->size(), piece->digest()}).second;
    if (is_new) pieces.push_back(piece);
  }
  for (const std::string_view part : parts) front.file_bytes += part.size();
  front.file_bytes += size_of(pieces);
  front.front = checksum_of(front);
  if (reserve != nullptr) return reserve->spend_on(path, parts);
  write_durably(path, parts, pieces);
}

std::uint32_t read_frame_version(const fs::path& path) { return Reader(path).version(); }

std::string read_frame_label(const fs::path& path) { return Reader(path).label(); }

Frame read_frame_file(const fs::path& path, Allocator& allocator) {
  Reader reader(path);
  reader.label();
  return reader.frame(allocator);
}

Frame map_frame_file(const fs::path& path) {
  Reader reader(path);
  reader.label();
  return reader.mapped_frame();
}

}  // namespace polder
