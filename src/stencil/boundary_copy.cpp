#include "stencil/boundary_copy.hpp"

#include <cstring>
#include <utility>

#include "model/errors.hpp"

namespace polder::stencil {

void BoundaryCopy::reserve() {
  std::size_t bytes = 0;
  for (const core::FieldSpec& field : storage_.fields()) {
    if (field.kind != core::FieldKind::kConstant)
      bytes += field.outside.size() * storage_.cells().size();
  }
  if (bytes > memory_.size()) memory_.resize(bytes);
}

void BoundaryCopy::add(const Box3& box, Index steps_ahead) {
  const core::RawSlice slice = storage_.slice(box, steps_ahead);
  for (std::size_t field = 0; field < storage_.fields().size(); ++field) {
    if (storage_.fields()[field].kind == core::FieldKind::kConstant) continue;
    const std::size_t size = storage_.element_bytes(field);
    std::unique_lock lock(mutex_);
    pieces_.push_back({field, box, used_bytes_});
    std::byte* copy = memory_.data() + used_bytes_;
    used_bytes_ += box.size() * size;
    POLDER_ASSERT(used_bytes_ <= memory_.size());
    lock.unlock();
    for_each_row(box, [&](const Point3& first) {
      copy_if_different(slice.now[field] + slice.addressing.offset(first) * size, copy,
                        box.extent(2) * size);
      copy += box.extent(2) * size;
    });
  }
}

void BoundaryCopy::show(bool is_shown) {
  if (std::exchange(is_shown_, is_shown) == is_shown) return;
  for (const Piece& piece : pieces_) {
    const core::RawSlice slice = storage_.slice(piece.box);
    const std::size_t size = storage_.element_bytes(piece.field);
    const std::size_t length = piece.box.extent(2) * size;
    for_each_row(piece.box, [&](const Point3& first) {
      std::byte* const copy = memory_.data() + piece.start + ordinal_in(piece.box, first) * size;
      std::byte* const row = slice.now[piece.field] + slice.addressing.offset(first) * size;
      if (std::memcmp(copy, row, length) != 0) std::swap_ranges(copy, copy + length, row);
    });
  }
}

void BoundaryCopy::clear() {
  pieces_.clear();
  used_bytes_ = 0;
  is_shown_ = false;
}

void BoundaryCopy::patch(std::size_t field, const Box3& box, std::byte* cells) const {
  const std::size_t size = storage_.element_bytes(field);
  for (const Piece& piece : pieces_) {
    if (piece.field != field || is_shown_) continue;
    const Box3 common = overlap(piece.box, box);
    for_each_row(common, [&](const Point3& first) {
      std::memcpy(cells + ordinal_in(box, first) * size,
                  memory_.data() + piece.start + ordinal_in(piece.box, first) * size,
                  common.extent(2) * size);
    });
  }
}

}  // namespace polder::stencil
