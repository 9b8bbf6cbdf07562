#include "worker/fields/fields.hpp"

#include <fmt/core.h>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "worker/saves/chain_builder.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::worker {
namespace {

using Owner = BoxOwners::Owner;

struct Saved {
  bool is_between_fences = false;
  bool are_shut = false;
  std::vector<std::pair<bool, std::string>>
      grids;  // whether it has passed a boundary, and its owners
  POLDER_FIELDS(is_between_fences, are_shut, grids)
};

// Of the gather that announces a grid's boxes. No state has it.
core::StateId key_of(std::size_t grid) { return static_cast<core::StateId>(kFirstFieldId + grid); }

std::vector<Owner> owners_in(std::string_view bytes) {
  std::vector<Owner> owners(bytes.size() / sizeof(Owner));
  copy_bytes(bytes_in(bytes), std::as_writable_bytes(std::span(owners)).data());
  return owners;
}

[[noreturn]] void refuse_range(const Field& field, const std::string& cells) {
  throw UsageError(fmt::format("{} is out of range for field '{}', which holds {}", cells,
                               field.name, describe(field.bounds, field.dimensions)));
}

void require_values(const Field& field, std::size_t cells, std::size_t bytes) {
  if (bytes == cells * field.element.size) return;
  throw UsageError(fmt::format("{} cells of field '{}' were named, but {} values were given", cells,
                               field.name, bytes / field.element.size));
}

}  // namespace

void for_each_run(const core::RawView& cells, std::size_t element_size, ByteSpan span,
                  const std::function<void(std::span<std::byte>)>& visit) {
  const std::uint64_t row_size = cells.tile.extent(2) * element_size;
  const std::uint64_t end = span.offset + span.size;
  POLDER_ASSERT(end <= cells.tile.size() * element_size);
  for (std::uint64_t at = span.offset; at < end;) {
    const auto row = static_cast<Index>(at / row_size);
    const Index rows = cells.tile.extent(1);
    const std::uint64_t size = std::min(end - at, row_size - at % row_size);
    visit({cells.origin + row / rows * cells.plane_bytes + row % rows * cells.row_bytes +
               at % row_size,
           size});
    at += size;
  }
}

std::vector<Point3> Field::checked(std::span<const Index> indices, std::size_t bytes) const {
  std::vector<Point3> points(indices.size() / dimensions);
  require_values(*this, points.size(), bytes);
  for (Point3& point : points) {
    std::ranges::copy(indices.first(dimensions), point.at.end() - dimensions);
    indices = indices.subspan(dimensions);
    if (!bounds.contains(point)) refuse_range(*this, "index " + describe(point, dimensions));
  }
  return points;
}

void Field::check(const Box3& box, std::size_t bytes) const {
  if (!bounds.covers(box)) refuse_range(*this, "box " + describe(box, dimensions));
  require_values(*this, box.size(), bytes);
}

core::RawView Field::shown_cells(Rank self) {
  if (before_change.empty()) return grid->holder->held_cells(number);
  const Box3 box = grid->owners.box_of(self);
  const Index row_bytes = box.extent(2) * static_cast<Index>(element.size);
  return {std::as_writable_bytes(std::span(before_change)).data(), box, box,
          box.extent(1) * row_bytes, row_bytes};
}

core::ArrayId Fields::add(core::HeldField held) {
  if (fields_.size() >= kMaxDeclarations)
    throw UsageError(fmt::format("over {} fields", kMaxDeclarations));
  FieldGrid* grid = nullptr;
  if (held.access == Access::kOpen) {
    const auto known = std::ranges::find(grids_, held.holder, &FieldGrid::holder);
    grid = known != grids_.end() ? &*known : &grids_.emplace_back(held.holder, held.bounds);
  }
  fields_.push_back(
      {grid, held.number, std::move(held.name), held.element, held.dimensions, held.bounds});
  return id_of_field(fields_.size() - 1);
}

Field& Fields::operator[](core::ArrayId id) {
  if (number_of_field(id) < fields_.size()) return fields_[number_of_field(id)];
  throw UsageError("a handle was used that this job never declared");
}

Field& Fields::accessible(core::ArrayId id) {
  Field& field = (*this)[id];
  const auto refuse = [&](std::string_view why) {
    return UsageError(fmt::format("field '{}' cannot be used as an array{}", field.name, why));
  };
  if (field.grid == nullptr)
    throw refuse(", since its stencil is closed. Use own(), or declare it with Access::kOpen");
  if (are_shut_)
    throw refuse(" in a job that a release before 0.4.0 began. Use own(), or start the job anew");
  if (is_loading() && field.grid->holder.get() == loading_) {
    throw refuse(
        " by a constant of its own stencil, which is loaded again whenever cells move. Load the "
        "constant from an array");
  }
  if (advancing_ != nullptr && !is_loading())
    throw refuse(" during an advance(). Do that between two advances");
  if (!field.grid->is_live()) throw refuse(", since its stencil has been destroyed");
  return field;
}

void Fields::keep_before_change(core::ArrayId id) {
  Field& field = (*this)[id];
  if (field.grid == nullptr || are_shut_) return;
  const std::scoped_lock lock(copying_);
  field.has_open_view = true;
  field.copy.note_change();
  const std::size_t bytes = field.grid->owners.box_of(self_).size() * field.element.size;
  if (bytes == 0 || !field.before_change.empty()) return;
  const core::RawView cells = field.shown_cells(self_);
  field.before_change.reserve(bytes);
  for_each_run(cells, field.element.size, {0, bytes},
               [&](Bytes row) { field.before_change += chars_in(row); });
}

void Fields::end_views() {
  for (Field& field : fields_) field.has_open_view = false;
}

void Fields::note_wait() {
  for (const FieldGrid& grid : grids_) {
    if (grid.is_live()) grid.holder->note_wait();
  }
}

bool Fields::have_all_owners() const {
  return std::ranges::all_of(grids_, [](const FieldGrid& grid) {
    return !grid.is_live() || grid.owners.cells() == grid.bounds.size();
  });
}

void Fields::hold_all() {
  for (const Field& field : fields_) {
    if (field.grid != nullptr && field.grid->is_live())
      field.grid->holder->held_cells(field.number);
  }
}

void Fields::announce(Collectives& tally) {
  for (std::size_t number = 0; number < grids_.size(); ++number) {
    const FieldGrid& grid = grids_[number];
    if (!grid.is_live()) continue;
    const Box3 box = grid.holder->held_box();
    const Owner owner{static_cast<Index>(self_), box.empty() ? Box3{} : box};
    if (owner.box == grid.owners.box_of(self_)) continue;
    tally.by_result[key_of(number)] = {
        .kind = Collective::Kind::kGather,
        .parts = {{self_, std::string(chars_in(core::bytes_of(owner)))}}};
  }
}

void Fields::take_announcements(const Collectives& total) {
  for (std::size_t number = 0; number < grids_.size(); ++number) {
    const auto gathered = total.by_result.find(key_of(number));
    if (gathered != total.by_result.end())
      grids_[number].owners.update(owners_in(gathered->second.result()));
  }
}

void Fields::pass_boundary() {
  for (Field& field : fields_) std::string().swap(field.before_change);
  for (FieldGrid& grid : grids_) {
    if (!grid.is_live()) grid = {};
    grid.has_passed_boundary = true;
  }
  for (std::size_t number = 0; number < fields_.size(); ++number) {
    const Field& field = fields_[number];
    if (field.has_open_view && field.grid->is_live()) keep_before_change(id_of_field(number));
  }
}

void Fields::note_fence() {
  is_between_fences_ = !is_between_fences_;
  note_all_changed();
}

void Fields::note_all_changed() {
  for (Field& field : fields_) field.copy.note_change();
}

bool Fields::can_be_read(const Field& field, core::ReadKinds kinds) const {
  if (are_shut_ || field.grid == nullptr || field.grid->holder == nullptr) return false;
  if (is_between_fences_ && (!has_constants_ || field.grid->holder.get() == advancing_))
    return false;
  return (kinds & core::read_kind(field.element.type, field.dimensions)) != 0;
}

void Fields::publish(core::ReadKinds kinds, Values values, Versions& versions,
                     Allocator& allocator) {
  for (std::size_t number = 0; number < fields_.size(); ++number) {
    Field& field = fields_[number];
    if (!can_be_read(field, kinds)) continue;
    core::FieldHolder& holder = *field.grid->holder;
    const bool is_present = values == Values::kPresent;
    if ((is_present ? holder.held_box() : field.grid->owners.box_of(self_)).empty()) continue;
    const auto cells = is_present ? holder.held_cells(field.number) : field.shown_cells(self_);
    const bool has_two_values = !field.before_change.empty();
    if (has_two_values) field.copy.note_change();
    versions[space_id(SpaceKind::kField, number)] =
        field.copy.update(cells, field.element.size, allocator);
    if (has_two_values && !is_present) field.copy.note_change();
  }
}

void Fields::save(Snapshot& state, Allocator& allocator) const {
  if (grids_.empty() && !are_shut_) return;
  Saved saved{is_between_fences_, are_shut_};
  for (const FieldGrid& grid : grids_)
    saved.grids.emplace_back(grid.has_passed_boundary, chars_in(std::as_bytes(grid.owners.all())));
  store_string(state[space_id(ControlSpace::kFields)], encode(saved).header, allocator);
  for (std::size_t number = 0; number < fields_.size(); ++number) {
    const std::string& cells = fields_[number].before_change;
    if (!cells.empty()) store_string(state[space_id(SpaceKind::kField, number)], cells, allocator);
  }
}

void Fields::restore(const Snapshot& state) {
  const auto control = state.find(space_id(ControlSpace::kFields));
  const Saved saved =
      control == state.end() ? Saved{} : decode<Saved>(load_string(control->second));
  is_between_fences_ = saved.is_between_fences;
  are_shut_ |= saved.are_shut;
  if (are_shut_) return;
  if (saved.grids.size() != grids_.size()) {
    throw UsageError(
        "a stencil's access has changed since the save that this worker starts from. Put back what "
        "the job started with");
  }
  for (std::size_t number = 0; number < grids_.size(); ++number) {
    grids_[number].has_passed_boundary = saved.grids[number].first;
    grids_[number].owners.update(owners_in(saved.grids[number].second));
  }
  for (const auto& [space, chain] : state) {
    if (kind_of(space) == SpaceKind::kField)
      fields_.at(number_of(space)).before_change = load_string(chain);
  }
}

}  // namespace polder::worker
