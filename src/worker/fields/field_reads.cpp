#include "worker/fields/field_reads.hpp"

#include <fmt/core.h>

#include "model/spaces.hpp"

namespace polder::worker {

FieldRead::FieldRead(AgentConnection& agent, Fields& fields, core::ArrayId id, Round round,
                     std::span<std::byte> out)
    : agent_(agent),
      field_(fields[id]),
      lookup_{{}, kJobLevel, round, space_id(SpaceKind::kField, number_of_field(id))},
      values_(out) {
  std::ranges::fill(out, std::byte{});  // as cells are that nobody holds yet
  if (field_.grid->has_passed_boundary || !field_.grid->holder->is_inherited()) return;
  throw UsageError(fmt::format(
      "field '{}' is inherited, so it can be read only after a boundary of the job", field_.name));
}

void FieldRead::add(const BoxOwners::Owner& owner, const Point3& first, Index cells, Index place) {
  const std::size_t size = field_.element.size;
  const std::uint64_t offset = ordinal_in(owner.box, first) * size;
  const std::span out = values_.subspan(place * size, cells * size);
  lookup_.owner = static_cast<Rank>(owner.rank);
  if (lookup_.owner == agent_.rank()) {
    if (!own_) own_ = field_.shown_cells(agent_.rank());
    return for_each_run(*own_, size, {offset, out.size()},
                        [&](Bytes row) { copy_bytes(row, out.data()); });
  }
  RemoteRead::Part*& part = parts_[lookup_.owner];
  if (part == nullptr) part = &remote_.add_part(lookup_);
  part->add(FieldCopy::kFirstCell + offset, out);
}

void FieldRead::gather(std::span<const Point3> points) {
  for (Index place = 0; place < std::ssize(points); ++place) {
    if (const auto* owner = field_.grid->owners.find(points[place]))
      add(*owner, points[place], 1, place);
  }
  remote_.fetch(agent_, [] {});
}

void FieldRead::read_box(const Box3& box) {
  for (const BoxOwners::Owner& owner : field_.grid->owners.all()) {
    const Box3 part = intersection(box, owner.box);
    for_each_row(part, [&](const Point3& first) {
      add(owner, first, part.extent(2), ordinal_in(box, first));
    });
  }
  remote_.fetch(agent_, [] {});
}

}  // namespace polder::worker
