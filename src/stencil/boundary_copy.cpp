#include "stencil/boundary_copy.hpp"

#include <cstring>

namespace polder::stencil {

void BoundaryCopy::add(const Box3& box, Index steps_ahead) {
  const core::RawSlice slice = storage_.slice(box, steps_ahead);
  for (std::size_t field = 0; field < storage_.fields().size(); ++field) {
    if (storage_.fields()[field].kind == core::FieldKind::kConstant) continue;
    const std::size_t size = storage_.element_bytes(field);
    const std::size_t end = used_bytes_ + box.size() * size;
    if (end > memory_.size()) memory_.resize(2 * end);
    pieces_.push_back({field, box, used_bytes_});
    for_each_row(box, [&](const Point3& first) {
      copy_if_different(slice.now[field] + slice.addressing.offset(first) * size,
                        memory_.data() + used_bytes_, box.extent(2) * size);
      used_bytes_ += box.extent(2) * size;
    });
  }
}

void BoundaryCopy::put_back() const {
  for (const Piece& piece : pieces_) {
    const core::RawSlice slice = storage_.slice(piece.box);
    const std::size_t size = storage_.element_bytes(piece.field);
    for_each_row(piece.box, [&](const Point3& first) {
      copy_if_different(memory_.data() + piece.start + ordinal_in(piece.box, first) * size,
                        slice.now[piece.field] + slice.addressing.offset(first) * size,
                        piece.box.extent(2) * size);
    });
  }
}

void BoundaryCopy::clear() {
  pieces_.clear();
  used_bytes_ = 0;
}

void BoundaryCopy::patch(std::size_t field, const Box3& box, std::byte* cells) const {
  const std::size_t size = storage_.element_bytes(field);
  for (const Piece& piece : pieces_) {
    if (piece.field != field) continue;
    const Box3 common = overlap(piece.box, box);
    for_each_row(common, [&](const Point3& first) {
      std::memcpy(cells + ordinal_in(box, first) * size,
                  memory_.data() + piece.start + ordinal_in(piece.box, first) * size,
                  common.extent(2) * size);
    });
  }
}

}  // namespace polder::stencil
