// A manifest's fields follow each other, each cut into chunks. A chunk is its size in 4 bytes, and
// then nothing if it is all zeros, its plain bytes if they cannot be squeezed, or the squeezed
// form. Saves hold this, so it must stay.
#include "stencil/cargo.hpp"

#include "model/squeeze.hpp"

namespace polder::stencil {
namespace {

using Size = std::uint32_t;

constexpr Index kChunkCells = 1 << 15;

struct Chunk {
  std::size_t manifest = 0;
  std::size_t field = 0;
  Box3 box;
};

std::vector<Chunk> chunks_of(const Canvas& canvas, std::span<const Manifest> manifests) {
  std::vector<Chunk> chunks;
  for (std::size_t manifest = 0; manifest < manifests.size(); ++manifest) {
    for (std::size_t field = 0; field < canvas.fields().size(); ++field) {
      const core::FieldKind kind = canvas.fields()[field].kind;
      if (kind == core::FieldKind::kConstant) continue;
      const auto& [stepped, recorded] = manifests[manifest];
      for (const Box3& box :
           bands_of(kind == core::FieldKind::kStepped ? stepped : recorded, kChunkCells)) {
        chunks.push_back({manifest, field, box});
      }
    }
  }
  return chunks;
}

// Scratch memory, until this thread's next use of the same kind.
enum class Use : std::uint8_t { kRows, kColumns, kSqueezed };
std::span<std::byte> scratch(Use use, std::size_t size) {
  thread_local std::array<std::vector<std::byte>, 3> memory;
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

// Visits each row in the canvas, with its place among the chunk's bytes and its length.
void for_each_run(const Canvas& canvas, Index steps_ahead, const Chunk& chunk, auto visit) {
  const core::RawSlice cells = canvas.slice(chunk.box, steps_ahead);
  const std::size_t size = canvas.element_bytes(chunk.field);
  const std::size_t length = chunk.box.extent(2) * size;
  std::size_t at = 0;
  for_each_row(chunk.box, [&](const Point3& first) {
    visit(cells.now[chunk.field] + cells.addressing.offset(first) * size, at, length);
    at += length;
  });
}

void pack_chunk(const Canvas& canvas, Index steps_ahead, const Chunk& chunk,
                std::vector<std::byte>& packed) {
  const auto rows = scratch(Use::kRows, chunk.box.size() * canvas.element_bytes(chunk.field));
  for_each_run(canvas, steps_ahead, chunk,
               [&](const std::byte* row, std::size_t at, std::size_t length) {
                 std::memcpy(&rows[at], row, length);
               });
  Bytes form;
  if (!is_all_zeros(rows)) {
    const Bytes plain = turned_if_tall(rows, chunk.box, false);
    form = squeeze(plain, plain.size(), scratch(Use::kSqueezed, most_squeezed_size(plain.size())))
               .value_or(plain);
  }
  const auto size = static_cast<Size>(form.size());
  const Bytes header = core::bytes_of(size);
  packed.assign(header.begin(), header.end());
  packed.insert(packed.end(), form.begin(), form.end());
}

void unpack_chunk(const Canvas& canvas, const Chunk& chunk, Bytes form) {
  const auto plain = scratch(Use::kRows, chunk.box.size() * canvas.element_bytes(chunk.field));
  Bytes rows = plain;
  if (form.empty()) {
    std::memset(plain.data(), 0, plain.size());
  } else if (form.size() == plain.size()) {
    rows = turned_if_tall(form, chunk.box, true);
  } else {
    POLDER_ASSERT(is_squeezed_form(form, plain.size()));
    expand(form, plain);
    rows = turned_if_tall(plain, chunk.box, true);
  }
  for_each_run(canvas, 0, chunk, [&](std::byte* row, std::size_t at, std::size_t length) {
    form.empty() ? copy_if_different(&rows[at], row, length)
                 : static_cast<void>(std::memcpy(row, &rows[at], length));
  });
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

void unpack(const Canvas& canvas, std::span<const Manifest> manifests,
            std::span<const Bytes> packed, Threads& threads) {
  const std::vector<Chunk> chunks = chunks_of(canvas, manifests);
  std::vector<Bytes> unread(packed.begin(), packed.end());
  std::vector<Bytes> forms;
  for (const Chunk& chunk : chunks) {
    Bytes& rest = unread[chunk.manifest];
    POLDER_ASSERT(rest.size() >= sizeof(Size));
    const auto size = load_unaligned<Size>(rest.data());
    POLDER_ASSERT(rest.size() >= sizeof(Size) + size);
    forms.push_back(rest.subspan(sizeof(Size), size));
    rest = rest.subspan(sizeof(Size) + size);
  }
  POLDER_ASSERT(std::ranges::all_of(unread, &Bytes::empty));
  threads.for_each(chunks.size(),
                   [&](std::size_t at) { unpack_chunk(canvas, chunks[at], forms[at]); });
}

}  // namespace polder::stencil
