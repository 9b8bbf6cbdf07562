#include "stencil/view_snapshot.hpp"

#include "model/operations.hpp"
#include "stencil/field_storage.hpp"

namespace polder::stencil {
namespace {

constexpr std::size_t kPaddingBytes = 64;  // for vector loads

Box3 window_of(const Grid& grid, const Box3& box) {
  return box.empty() ? Box3{} : grown(box, grid.travel(1), grid.travel(1));
}

core::Addressing rows_without_gaps(const Box3& box) {
  return {box.begin, box.extent(1) * box.extent(2), box.extent(2)};
}

}  // namespace

ViewSnapshot::ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields,
                           const core::RawSlice& cells)
    : fields_(fields), cells_(cells), window_(window_of(grid, cells.box)) {}

std::size_t ViewSnapshot::bytes_of(std::size_t field) const {
  return window_.size() * fields_[field].outside.size();
}

std::byte* ViewSnapshot::make_room(std::size_t field) {
  pages_.emplace_back().resize(bytes_of(field) + 2 * kPaddingBytes);
  return copies_[field] = pages_.back().data() + kPaddingBytes;
}

void ViewSnapshot::copy(std::size_t field) {
  const std::scoped_lock lock(mutex_);
  if (copies_[field] != nullptr || window_.empty()) return;
  std::byte* const room = make_room(field);
  const std::size_t size = fields_[field].outside.size();
  const core::Addressing to = rows_without_gaps(window_);
  for_each_row(window_, [&](const Point3& first) {
    copy_if_different(cells_.now[field] + cells_.addressing.offset(first) * size,
                      room + to.offset(first) * size, window_.extent(2) * size);
  });
}

void ViewSnapshot::copy_all() {
  for (std::size_t field = 0; field < fields_.size(); ++field) copy(field);
}

std::vector<core::Bytes> ViewSnapshot::describe() {
  copy_all();
  std::vector parts{core::bytes_of(cells_.box)};
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    parts.emplace_back(copies_[field], bytes_of(field));
  }
  return parts;
}

ViewSnapshot::ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields,
                           core::Bytes description)
    : ViewSnapshot(grid, fields, core::RawSlice{load_unaligned<Box3>(description.data())}) {
  description = description.subspan(sizeof(Box3));
  for (std::size_t field = 0; field < fields.size(); ++field) {
    core::copy_bytes(description.first(bytes_of(field)), make_room(field));
    description = description.subspan(bytes_of(field));
  }
}

core::RawSlice ViewSnapshot::slice() const {
  return {cells_.box, cells_.box, 0, rows_without_gaps(window_), copies_, copies_};
}

}  // namespace polder::stencil
