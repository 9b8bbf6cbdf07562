#include "worker/fields/field_reads.hpp"

#include <fmt/core.h>

#include "model/spaces.hpp"

namespace polder::worker {

// Cells that nobody holds yet stay zeros.
class FieldReads::Read {
 public:
  Read(FieldReads& reads, core::ArrayId id, std::size_t cells)
      : agent_(reads.agent_),
        field_(reads.fields_[id]),
        lookup_{{},
                kJobLevel,
                reads.fields_.boundary(),
                space_id(SpaceKind::kField, number_of_field(id))},
        values_(cells * field_.element.size) {
    if (field_.grid->has_passed_boundary || !field_.grid->holder->is_inherited()) return;
    throw UsageError(
        fmt::format("field '{}' is inherited, so it can be read only after a boundary of the job",
                    field_.name));
  }

  const BoxOwners& owners() const { return field_.grid->owners; }

  // So many cells of one row, for the result from `place` on.
  void add(const BoxOwners::Owner& owner, const Point3& first, Index cells, Index place) {
    const std::size_t size = field_.element.size;
    const std::uint64_t offset = ordinal_in(owner.box, first) * size;
    const std::span out = std::span(values_).subspan(place * size, cells * size);
    lookup_.owner = static_cast<Rank>(owner.rank);
    if (lookup_.owner == agent_.rank()) {
      if (!own_) own_ = field_.shown_cells(agent_.rank());
      return for_each_run(*own_, size, {offset, out.size()},
                          [&](Bytes row) { copy_bytes(row, out.data()); });
    }
    RemoteRead::Part*& part = parts_[lookup_.owner];
    if (part == nullptr) part = &remote_.add_part(lookup_);
    part->add(offset, out);
  }

  std::vector<std::byte> finish() {
    remote_.fetch(agent_, [] {});
    return std::move(values_);
  }

 private:
  AgentConnection& agent_;
  Field& field_;
  Lookup lookup_;
  std::vector<std::byte> values_;
  std::optional<core::RawView> own_;
  RemoteRead remote_;
  std::map<Rank, RemoteRead::Part*> parts_;
};

FieldReads::FieldReads(AgentConnection& agent, Fields& fields) : agent_(agent), fields_(fields) {
  agent.on_field_demand = [this](to_worker::Demand demand) {
    waiting_.push_back(std::move(demand));
    answer_waiting();
  };
}

std::vector<std::byte> FieldReads::gather(core::ArrayId id, std::span<const Point3> points) {
  Read read(*this, id, points.size());
  for (Index place = 0; place < std::ssize(points); ++place) {
    if (const auto* owner = read.owners().find(points[place]))
      read.add(*owner, points[place], 1, place);
  }
  return read.finish();
}

std::vector<std::byte> FieldReads::read_box(core::ArrayId id, const Box3& box) {
  Read read(*this, id, box.size());
  for (const BoxOwners::Owner& owner : read.owners().all()) {
    const Box3 part = intersection(box, owner.box);
    for_each_row(part, [&](const Point3& first) {
      read.add(owner, first, part.extent(2), ordinal_in(box, first));
    });
  }
  return read.finish();
}

// A demand from before the last boundary is a repeat: its reader has since come to that boundary.
void FieldReads::answer_waiting() {
  std::erase_if(waiting_, [&](const to_worker::Demand& demand) {
    if (demand.round != fields_.boundary()) return demand.round < fields_.boundary();
    std::size_t bytes = 0;
    for (const ByteSpan& span : demand.spans) bytes += span.size;
    BlobWriter writer(agent_.allocator(), bytes);
    Field& field = fields_[id_of_field(number_of(demand.space))];
    const core::RawView cells = field.shown_cells(agent_.rank());
    for (const ByteSpan& span : demand.spans) {
      for_each_run(cells, field.element.size, span, [&](Bytes run) { writer.write(run); });
    }
    agent_.send(from_worker::Reveal{.ticket = demand.ticket, .cells = writer.finish()});
    return true;
  });
}

}  // namespace polder::worker
