// A manifest's fields follow each other, each cut into chunks. A chunk is its size in 4 bytes, and
// then nothing if it is all zeros, its plain bytes if they cannot be squeezed, or the squeezed
// form. Saves hold this, so it must stay. In a staircase, the other buffer follows as a second
// chunk, less the first.
#include "stencil/cargo.hpp"

#include <utility>

#include "model/squeeze.hpp"

namespace polder::stencil {
namespace {

using Size = std::uint32_t;

constexpr Index kChunkCells = 1 << 15;

struct Chunk {
  std::size_t manifest = 0;
  std::size_t field = 0;
  Box3 box;
  std::size_t buffers = 1;
};

std::vector<Chunk> chunks_of(const Canvas& canvas, std::span<const Manifest> manifests) {
  std::vector<Chunk> chunks;
  for (std::size_t at = 0; at < manifests.size(); ++at) {
    for (std::size_t field = 0; field < canvas.fields().size(); ++field) {
      const auto add = [&](const Box3& cells, std::size_t buffers) {
        for (const Box3& box : bands_of(cells, kChunkCells))
          chunks.push_back({at, field, box, buffers});
      };
      const core::FieldKind kind = canvas.fields()[field].kind;
      if (kind == core::FieldKind::kRecord) add(manifests[at].recorded, 1);
      if (kind != core::FieldKind::kStepped) continue;
      add(manifests[at].flat, 1);
      for (const Box3& flight : manifests[at].staircase) add(flight, 2);
    }
  }
  return chunks;
}

// Scratch memory, until this thread's next use of the same kind.
enum class Use : std::uint8_t { kRows, kOtherRows, kColumns, kSqueezed };
std::span<std::byte> scratch(Use use, std::size_t size) {
  thread_local std::array<std::vector<std::byte>, 4> memory;
  std::vector<std::byte>& bytes = memory.at(static_cast<std::size_t>(use));
  if (bytes.size() < size) bytes.resize(size);
  return std::span(bytes).first(size);
}

template <class Word>
void transpose(const std::byte* from, Index rows, Index columns, std::byte* to) {
  constexpr Index kTogether = 16;  // rows, so that both sides move whole lines
  for (Index first = 0; first < rows; first += kTogether) {
    const Index end = std::min(rows, first + kTogether);
    for (Index column = 0; column < columns; ++column) {
      for (Index row = first; row < end; ++row) {
        std::memcpy(to + (column * rows + row) * sizeof(Word),
                    from + (row * columns + column) * sizeof(Word), sizeof(Word));
      }
    }
  }
}

// Each value is predicted from those before it, which fails at the start of a row. So a chunk with
// short rows travels column by column.
Bytes turned_if_tall(Bytes cells, const Box3& box, bool back) {
  const std::size_t size = cells.size() / box.size();
  Index columns = box.extent(2);
  Index rows = box.size() / columns;
  if (box.extent(1) <= columns || (size != 4 && size != 8)) return cells;
  if (back) std::swap(rows, columns);
  const std::span<std::byte> turned = scratch(Use::kColumns, cells.size());
  (size == 4 ? transpose<std::uint32_t> : transpose<std::uint64_t>)(cells.data(), rows, columns,
                                                                    turned.data());
  return turned;
}

bool is_all_zeros(Bytes bytes) {
  return bytes.front() == std::byte{} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

// Neighbouring steps have most of their noise in common.
template <class Word>
void add_words(std::span<std::byte> to, Bytes from, Word factor) {
  for (std::size_t at = 0; at < to.size(); at += sizeof(Word)) {
    const Word sum = load_unaligned<Word>(&to[at]) + factor * load_unaligned<Word>(&from[at]);
    std::memcpy(&to[at], &sum, sizeof sum);
  }
}

void add_cells(std::span<std::byte> to, Bytes from, const Box3& box, int sign) {
  const std::size_t size = to.size() / box.size();
  if (size == 4) add_words<std::uint32_t>(to, from, sign);
  if (size == 8) add_words<std::uint64_t>(to, from, sign);
}

// The cells of one chunk, in the canvas and end to end.
class Rows {
 public:
  Rows(const Canvas& canvas, Index steps_ahead, const Chunk& chunk, std::size_t buffer)
      : cells_(canvas.slice(chunk.box, steps_ahead + static_cast<Index>(buffer))),
        field_(chunk.field),
        size_(canvas.element_bytes(chunk.field)),
        packed_(scratch(buffer == 0 ? Use::kRows : Use::kOtherRows, chunk.box.size() * size_)) {}

  std::span<std::byte> packed() const { return packed_; }

  void gather() const {
    for_each([](std::byte* row, std::byte* packed, std::size_t size) {
      std::memcpy(packed, row, size);
    });
  }
  void scatter() const {
    const bool may_be_untouched = is_all_zeros(packed_);
    for_each([&](std::byte* row, std::byte* packed, std::size_t size) {
      may_be_untouched ? copy_if_different(packed, row, size)
                       : static_cast<void>(std::memcpy(row, packed, size));
    });
  }

 private:
  void for_each(auto visit) const {
    const std::size_t length = cells_.box.extent(2) * size_;
    std::byte* packed = packed_.data();
    for_each_row(cells_.box, [&](const Point3& first) {
      visit(cells_.now[field_] + cells_.addressing.offset(first) * size_,
            std::exchange(packed, packed + length), length);
    });
  }

  core::RawSlice cells_;
  std::size_t field_;
  std::size_t size_;
  std::span<std::byte> packed_;
};

void append_form(Bytes rows, const Box3& box, std::vector<std::byte>& packed) {
  Bytes form;
  if (!is_all_zeros(rows)) {
    const Bytes plain = turned_if_tall(rows, box, false);
    form = squeeze(plain, plain.size(), scratch(Use::kSqueezed, most_squeezed_size(plain.size())))
               .value_or(plain);
  }
  const auto size = static_cast<Size>(form.size());
  for (const Bytes part : {core::bytes_of(size), form})
    packed.insert(packed.end(), part.begin(), part.end());
}

Bytes take_form(Bytes& packed) {
  POLDER_ASSERT(packed.size() >= sizeof(Size));
  const auto size = load_unaligned<Size>(packed.data());
  POLDER_ASSERT(packed.size() >= sizeof(Size) + size);
  return std::exchange(packed, packed.subspan(sizeof(Size) + size)).subspan(sizeof(Size), size);
}

void expand_form(Bytes form, const Box3& box, std::span<std::byte> rows) {
  if (form.empty()) {
    std::memset(rows.data(), 0, rows.size());
    return;
  }
  if (form.size() != rows.size()) {
    POLDER_ASSERT(is_squeezed_form(form, rows.size()));
    const std::span<std::byte> plain = scratch(Use::kSqueezed, rows.size());
    expand(form, plain);
    form = plain;
  }
  copy_bytes(turned_if_tall(form, box, true), rows.data());
}

void pack_chunk(const Canvas& canvas, Index steps_ahead, const Chunk& chunk,
                std::vector<std::byte>& packed) {
  packed.clear();
  const Rows first(canvas, steps_ahead, chunk, 0);
  first.gather();
  append_form(first.packed(), chunk.box, packed);
  if (chunk.buffers == 1) return;
  const Rows second(canvas, steps_ahead, chunk, 1);
  second.gather();
  add_cells(second.packed(), first.packed(), chunk.box, -1);
  append_form(second.packed(), chunk.box, packed);
}

void unpack_chunk(const Canvas& canvas, Index steps_ahead, const Chunk& chunk, Bytes packed) {
  const Rows first(canvas, steps_ahead, chunk, 0);
  expand_form(take_form(packed), chunk.box, first.packed());
  first.scatter();
  if (chunk.buffers == 1) return;
  const Rows second(canvas, steps_ahead, chunk, 1);
  expand_form(take_form(packed), chunk.box, second.packed());
  add_cells(second.packed(), first.packed(), chunk.box, 1);
  second.scatter();
}

}  // namespace

std::vector<std::vector<Bytes>> Packer::pack(const Canvas& canvas, Index steps_ahead,
                                             std::span<const Manifest> manifests,
                                             Threads& threads) {
  const std::vector<Chunk> chunks = chunks_of(canvas, manifests);
  chunks_.resize(chunks.size());
  threads.for_each(chunks.size(), [&](std::size_t at) {
    pack_chunk(canvas, steps_ahead, chunks[at], chunks_[at]);
  });
  std::vector<std::vector<Bytes>> packed(manifests.size());
  for (std::size_t at = 0; at < chunks.size(); ++at) {
    packed[chunks[at].manifest].emplace_back(chunks_[at]);
  }
  return packed;
}

void unpack(const Canvas& canvas, Index steps_ahead, std::span<const Manifest> manifests,
            std::span<const Bytes> packed, Threads& threads) {
  const std::vector<Chunk> chunks = chunks_of(canvas, manifests);
  std::vector<Bytes> unread(packed.begin(), packed.end());
  std::vector<Bytes> starts;
  for (const Chunk& chunk : chunks) {
    starts.push_back(unread[chunk.manifest]);
    for (std::size_t buffer = 0; buffer < chunk.buffers; ++buffer)
      take_form(unread[chunk.manifest]);
  }
  POLDER_ASSERT(std::ranges::all_of(unread, &Bytes::empty));
  threads.for_each(chunks.size(), [&](std::size_t at) {
    unpack_chunk(canvas, steps_ahead, chunks[at], starts[at]);
  });
}

}  // namespace polder::stencil
