// A manifest's fields follow each other, each cut into chunks. Saves hold this, so it must stay.
#include "stencil/packed_cells.hpp"

#include <utility>

#include "stencil/chunk_code.hpp"

namespace polder::stencil {
namespace {

constexpr Index kChunkCells = 1 << 15;

struct Chunk {
  std::size_t manifest = 0;
  std::size_t field = 0;
  Box3 box;
  ChunkShape shape;
};

// Each row is predicted from the one before, so a wide box is first cut into panels.
std::vector<Box3> chunk_boxes(const Box3& cells) {
  constexpr Index kMostColumns = 1024;
  std::vector<Box3> boxes;
  const Index panels = cells.empty() ? 0 : ceiling_of(cells.extent(2), kMostColumns);
  for (Index number = 0; number < panels; ++number) {
    Box3 panel = cells;
    panel.begin[2] = cells.begin[2] + cells.extent(2) * number / panels;
    panel.end[2] = cells.begin[2] + cells.extent(2) * (number + 1) / panels;
    std::ranges::copy(bands_of(panel, kChunkCells), std::back_inserter(boxes));
  }
  return boxes;
}

ChunkShape shape_of(const Box3& box, std::size_t element_bytes, std::size_t buffers = 1) {
  return {element_bytes, box.size() / box.extent(2), box.extent(2), buffers};
}

std::vector<Chunk> chunks_of(const FieldStorage& storage, std::span<const Manifest> manifests) {
  std::vector<Chunk> chunks;
  for (std::size_t at = 0; at < manifests.size(); ++at) {
    for (std::size_t field = 0; field < storage.fields().size(); ++field) {
      const auto add = [&](const Box3& cells, std::size_t buffers) {
        for (const Box3& box : chunk_boxes(cells)) {
          chunks.push_back({at, field, box, shape_of(box, storage.element_bytes(field), buffers)});
        }
      };
      const core::FieldKind kind = storage.fields()[field].kind;
      if (kind == core::FieldKind::kRecord) add(manifests[at].recorded, 1);
      if (kind != core::FieldKind::kStepped) continue;
      add(manifests[at].flat, 1);
      for (const Box3& flight : manifests[at].staircase) add(flight, 2);
    }
  }
  return chunks;
}

// Until this thread's next call.
std::span<std::byte> room_for(const Chunk& chunk) {
  thread_local std::vector<std::byte> bytes;
  if (bytes.size() < chunk.shape.bytes()) bytes.resize(chunk.shape.bytes());
  return std::span(bytes).first(chunk.shape.bytes());
}

// Visits each of the chunk's rows in the storage, with its place in `cells` and its length.
void for_each_run(const FieldStorage& storage, Index steps_ahead, const Chunk& chunk,
                  std::byte* cells, auto visit) {
  const std::size_t size = chunk.shape.element_bytes;
  const std::size_t length = chunk.box.extent(2) * size;
  for (std::size_t buffer = 0; buffer < chunk.shape.buffers; ++buffer) {
    const core::RawSlice slice = storage.slice(chunk.box, steps_ahead + static_cast<Index>(buffer));
    for_each_row(chunk.box, [&](const Point3& first) {
      visit(slice.now[chunk.field] + slice.addressing.offset(first) * size,
            std::exchange(cells, cells + length), length);
    });
  }
}

void pack_chunk(const FieldStorage& storage, Index steps_ahead, const Chunk& chunk,
                const BoundaryCopy* copy, std::vector<std::byte>& form) {
  const std::span<std::byte> cells = room_for(chunk);
  for_each_run(
      storage, steps_ahead, chunk, cells.data(),
      [](std::byte* row, std::byte* run, std::size_t size) { std::memcpy(run, row, size); });
  if (copy != nullptr) copy->patch(chunk.field, chunk.box, cells.data());
  encode_chunk(chunk.shape, cells, form);
}

void unpack_chunk(const FieldStorage& storage, Index steps_ahead, const Chunk& chunk, Bytes form) {
  const std::span<std::byte> cells = room_for(chunk);
  decode_chunk(chunk.shape, form, cells);
  const bool may_be_untouched = is_all_zeros(cells);
  for_each_run(storage, steps_ahead, chunk, cells.data(),
               [&](std::byte* row, std::byte* run, std::size_t size) {
                 may_be_untouched ? copy_if_different(run, row, size)
                                  : static_cast<void>(std::memcpy(row, run, size));
               });
}

}  // namespace

std::vector<std::vector<Bytes>> Packer::pack(const FieldStorage& storage, Index steps_ahead,
                                             std::span<const Manifest> manifests, Threads& threads,
                                             const BoundaryCopy* copy) {
  const std::vector<Chunk> chunks = chunks_of(storage, manifests);
  forms_.resize(std::max(forms_.size(), chunks.size()));
  threads.for_each(chunks.size(), [&](std::size_t at) {
    pack_chunk(storage, steps_ahead, chunks[at], copy, forms_[at]);
  });
  std::vector<std::vector<Bytes>> packed(manifests.size());
  for (std::size_t at = 0; at < chunks.size(); ++at) {
    packed[chunks[at].manifest].emplace_back(forms_[at]);
  }
  return packed;
}

std::vector<Bytes> cut_into_forms(const FieldStorage& storage, const Manifest& manifest,
                                  Bytes joined) {
  std::vector<Bytes> forms;
  for (const Chunk& chunk : chunks_of(storage, {&manifest, 1})) {
    forms.push_back(joined.first(length_of_form(chunk.shape, joined)));
    joined = joined.subspan(forms.back().size());
  }
  POLDER_ASSERT(joined.empty());
  return forms;
}

std::size_t length_of_field(const Box3& box, std::size_t element_bytes, Bytes joined) {
  std::size_t length = 0;
  for (const Box3& chunk : chunk_boxes(box)) {
    length += length_of_form(shape_of(chunk, element_bytes), joined.subspan(length));
  }
  return length;
}

std::string field_of_zeros(const Box3& box, std::size_t element_bytes) {
  std::string joined;
  std::vector<std::byte> form;
  for (const Box3& chunk : chunk_boxes(box)) {
    const ChunkShape shape = shape_of(chunk, element_bytes);
    std::vector<std::byte> zeros(shape.bytes());
    encode_chunk(shape, zeros, form);
    joined += chars_in(form);
  }
  return joined;
}

void unpack(const FieldStorage& storage, Index steps_ahead, std::span<const Manifest> manifests,
            std::span<const Bytes> forms, Threads& threads) {
  const std::vector<Chunk> chunks = chunks_of(storage, manifests);
  POLDER_ASSERT(forms.size() == chunks.size());
  threads.for_each(chunks.size(), [&](std::size_t at) {
    unpack_chunk(storage, steps_ahead, chunks[at], forms[at]);
  });
}

}  // namespace polder::stencil
