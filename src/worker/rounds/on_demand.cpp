#include "worker/rounds/on_demand.hpp"

#include "model/codec.hpp"
#include "model/read_size.hpp"
#include "worker/rounds/blob_stream.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::worker {
namespace {

// Beyond this product of spans and changes, it is cheaper to make the whole tile as it was.
constexpr std::uint64_t kMostSearched = std::uint64_t{1} << 20;

SpaceId space_of(core::ArrayId array) { return space_id(SpaceKind::kOnDemand, index(array)); }

}  // namespace

OnDemand::OnDemand(AgentConnection& agent, Catalog& catalog, Fields& fields, core::ReadKinds kinds)
    : agent_(agent), catalog_(catalog), fields_(fields), kinds_(kinds) {
  agent.on_demand_of_job = [this](to_worker::Demand demand) {
    waiting_.push_back(std::move(demand));
    answer_waiting();
  };
}

std::vector<SharedArray*> OnDemand::arrays() const {
  std::vector<SharedArray*> found;
  for (SharedArray& array : catalog_.arrays()) {
    if (array.is_on_demand_at(kJobLevel) && (kinds_ & array.read_kind()) != 0)
      found.push_back(&array);
  }
  return found;
}

bool OnDemand::has_partner() const {
  return agent_.keeps_observed() && agent_.shape().rank_count() > agent_.shape().sizes.back();
}

std::uint64_t OnDemand::plan_round(bool must_publish) {
  std::uint64_t bytes = 0;
  for (SharedArray* const array : arrays()) bytes += 1 + array->tile().history().dirty_bytes();
  will_withhold_ = bytes > 0 && !must_publish;
  return will_withhold_ ? bytes : 0;
}

void OnDemand::withdraw() {
  is_withdrawn_ = true;
  frozen_.clear();
  for (SharedArray* const array : arrays()) array->tile().unpin();
}

void OnDemand::show(Round round, bool is_new_for_fields) {
  shown_ = {round, is_new_for_fields ? round : shown_.fields_since, will_withhold_};
  is_withdrawn_ = has_published_late_ = false;
  for (SharedArray* const array : arrays()) {
    if (shown_.is_withheld && !frozen_.contains(array->id())) array->tile().pin();
  }
  answer_waiting();
}

const Chain& OnDemand::freeze(SharedArray& array) {
  const auto [frozen, is_new] = frozen_.try_emplace(array.id());
  if (is_new) frozen->second = array.tile().recollect_pinned(agent_.allocator());
  array.tile().unpin();
  return frozen->second;
}

void OnDemand::publish_late() {
  if (is_withdrawn_ || !shown_.is_withheld || std::exchange(has_published_late_, true)) return;
  from_worker::Reveal late{.round = shown_.round, .is_late = true};
  for (SharedArray* const array : arrays()) late.versions[space_of(array->id())] = {freeze(*array)};
  if (has_partner())  // the round of a save of 0.4.0 may have withheld fields too
    fields_.publish(kinds_, Fields::Values::kOfLastBoundary, late.versions, agent_.allocator());
  if (!late.versions.empty()) agent_.send(std::move(late));
}

Blob OnDemand::cells_for(const to_worker::Demand& demand) {
  std::size_t bytes = 0;
  for (const ByteSpan& span : demand.spans) bytes += span.size;
  BlobWriter writer(agent_.allocator(), bytes);
  if (kind_of(demand.space) == SpaceKind::kField) {
    Field& field = fields_[id_of_field(number_of(demand.space))];
    const core::RawView cells = field.shown_cells(agent_.rank());
    for (const auto [offset, size] : demand.spans) {
      for_each_run(cells, field.element.size, {offset - FieldCopy::kFirstCell, size},
                   [&](Bytes run) { writer.write(run); });
    }
    return writer.finish();
  }
  SharedArray& array = catalog_[static_cast<core::ArrayId>(number_of(demand.space))];
  if (frozen_.contains(array.id()) ||
      demand.spans.size() * array.tile().changes_since_pin() > kMostSearched)
    return read_spans(Version{freeze(array)}, demand.spans, agent_.allocator());
  for (const ByteSpan& span : demand.spans) {
    writer.produce(span.size, [&](std::size_t done, std::span<std::byte> part) {
      array.tile().read_pinned(span.offset + done, part);
    });
  }
  return writer.finish();
}

// A demand from before the last boundary is a repeat: its reader has since come to that boundary.
// The agent has what a round has published.
void OnDemand::answer_waiting() {
  if (is_withdrawn_) return;
  for (to_worker::Demand& demand : std::exchange(waiting_, {})) {
    const bool is_withheld = demand.round == shown_.round && shown_.is_withheld;
    const bool is_of_field = kind_of(demand.space) == SpaceKind::kField;
    if (demand.round > shown_.round) {
      waiting_.push_back(std::move(demand));
    } else if (demand.is_late) {
      if (is_withheld) publish_late();
    } else if (is_of_field ? demand.round >= shown_.fields_since : is_withheld) {
      agent_.send(from_worker::Reveal{.ticket = demand.ticket, .cells = cells_for(demand)});
    }
  }
}

void OnDemand::save(Snapshot& state) const {
  if (!fields_.are_open() && arrays().empty()) return;
  store_string(state[space_id(ControlSpace::kOnDemand)],
               encode(std::pair(shown_, will_withhold_)).header, agent_.allocator());
  for (const auto& [array, chain] : frozen_) state[space_of(array)] = chain;
}

void OnDemand::restore(const Snapshot& state) {
  const auto control = state.find(space_id(ControlSpace::kOnDemand));
  if (control == state.end()) return;
  const auto [shown, will_withhold] = decode<std::pair<Shown, bool>>(load_string(control->second));
  for (SharedArray* const array : arrays()) {
    if (const auto chain = state.find(space_of(array->id())); chain != state.end())
      frozen_[array->id()] = chain->second;
  }
  shown_ = shown;
  will_withhold_ = shown.is_withheld;
  show(shown.round, false);
  will_withhold_ = will_withhold;
  publish_late();
}

}  // namespace polder::worker
