#include "stencil/view_snapshot.hpp"

#include "model/operations.hpp"
#include "polder/binding.hpp"
#include "stencil/field_storage.hpp"
#include "stencil/saved_form.hpp"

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
                           const core::RawSlice& cells, std::string packed_networks)
    : fields_(fields),
      cells_(cells),
      window_(window_of(grid, cells.box)),
      appendix_{std::move(packed_networks)} {}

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
  copy_to(field, make_room(field));
}

void ViewSnapshot::copy_to(std::size_t field, std::byte* room) const {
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

void ViewSnapshot::note_landing(std::size_t field) {
  copy(field);
  landing_.insert(field);
}

void ViewSnapshot::copy_landed() {
  for (const std::size_t field : std::exchange(landing_, {})) {
    appendix_.landings.emplace_back(waits_, field);
    std::string& cells = landed_cells_.emplace_back(bytes_of(field), 0);
    copy_to(field, std::as_writable_bytes(std::span(cells)).data());
  }
}

void ViewSnapshot::note_wait() {
  copy_landed();
  ++waits_;
}

std::vector<core::Bytes> ViewSnapshot::describe() {
  copy_all();
  copy_landed();
  std::vector parts{core::bytes_of(cells_.box)};
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    parts.emplace_back(copies_[field], bytes_of(field));
  }
  encoded_appendix_ = encode(encode(appendix_).header).header;
  parts.push_back(bytes_in(encoded_appendix_));
  for (const std::string& cells : landed_cells_) parts.push_back(bytes_in(cells));
  return parts;
}

ViewSnapshot::ViewSnapshot(const Grid& grid, std::span<const core::FieldSpec> fields,
                           std::span<const core::NetworkSpec> networks, core::Bytes description)
    : ViewSnapshot(grid, fields, core::RawSlice{load_unaligned<Box3>(description.data())}, "") {
  description = description.subspan(sizeof(Box3));
  for (std::size_t field = 0; field < fields.size(); ++field) {
    core::copy_bytes(description.first(bytes_of(field)), make_room(field));
    description = description.subspan(bytes_of(field));
  }
  Networks& nodes = networks_.emplace(grid, networks);
  if (!description.empty()) {
    appendix_ = take_part<Appendix>(description);
  } else if (!core::is_old_save_accepted()) {
    nodes.note_missing();
  }
  for (const auto& [waits, field] : appendix_.landings) {
    landed_cells_.emplace_back(chars_in(description.first(bytes_of(field))));
    description = description.subspan(bytes_of(field));
  }
  nodes.hold(window_);
  nodes.unpack({{grid, 0}, cells_.box, cells_.box}, bytes_in(appendix_.networks));
}

core::RawSlice ViewSnapshot::slice() {
  core::RawSlice slice{cells_.box, cells_.box, 0, rows_without_gaps(window_), copies_, copies_};
  slice.purpose = core::RawSlice::Purpose::kOwn;
  slice.networks = &networks_.value();
  return slice;
}

void ViewSnapshot::replay_wait() {
  for (std::size_t at = 0; at < landed_cells_.size(); ++at) {
    const auto [waits, field] = appendix_.landings[at];
    if (waits == waits_) core::copy_bytes(bytes_in(landed_cells_[at]), copies_[field]);
  }
  ++waits_;
}

}  // namespace polder::stencil
