#include "worker/loops/save_footprint.hpp"

#include <fmt/core.h>

#include "model/codec.hpp"
#include "worker/loops/comparable.hpp"
#include "worker/saves/chain_builder.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::worker {
namespace {

// A program may take the same view again and again.
std::vector<Box3> distinct_boxes(const Tile& tile) {
  std::vector<Box3> boxes = tile.written();
  std::ranges::sort(boxes, {}, [](const Box3& box) { return std::pair(box.begin.at, box.end.at); });
  boxes.erase(std::unique(boxes.begin(), boxes.end()), boxes.end());
  return boxes;
}

}  // namespace

// On another number of machines, a stencil's workers hold other cells.
std::uint64_t SaveFootprint::facts() const {
  const std::uint64_t facts = agent_.circumstances().facts;
  return has_stencil(catalog_) ? mix(facts, encode(agent_.seat_starts()).header) : facts;
}

void SaveFootprint::count_superstep() {
  const Time now = agent_.coarse_clock();
  longest_superstep_ = std::max(longest_superstep_, now - std::exchange(superstep_began_, now));
}

void SaveFootprint::begin_after(from_worker::Saved& saved) {
  is_open_ = agent_.wants_addenda();
  if (is_open_) saved.pace = std::exchange(longest_superstep_, {});
}

void SaveFootprint::begin_replay(const Snapshot& state) {
  const auto space = state.find(space_id(ControlSpace::kFootprint));
  if (space == state.end()) return;
  auto first = decode<Stored>(load_string(space->second));
  const to_worker::Circumstances& now = agent_.circumstances();
  is_open_ = first.facts == facts() && (first.run == now.run || !now.may_have_accepted);
  if (is_open_) expected_ = std::move(first);
}

// A sum, since the order of such calls need not change a result.
void SaveFootprint::note(std::string_view kind, const std::string& name,
                         const core::Element& element, std::initializer_list<Bytes> parts) {
  if (!is_comparable(element)) return;
  std::uint64_t digest = 0;
  for (const Bytes part : parts) digest = mix(digest, chars_in(part));
  subject_.assign(kind).append(" '").append(name).append("'");
  digests_[subject_] += digest;
}

void SaveFootprint::note_cells(SharedArray& array, const Box3& box) {
  if (box.empty() || !is_comparable(array.element())) return;
  const Tile& tile = array.tile();
  std::uint64_t digest = 0;
  tile.format().for_each_span(box, [&](std::uint64_t offset, std::uint64_t size) {
    digest = mix(digest + offset, chars_in(Bytes(tile.newest() + offset, size)));
  });
  note("array", array.name(), array.element(), {core::bytes_of(digest)});
}

void SaveFootprint::end_before_boundary() {
  if (!is_open_) return;
  const ScopedTimer stopwatch(agent_.spent().saving);
  for (SharedArray& array : catalog_.arrays()) {
    for (const Box3& box : distinct_boxes(array.tile())) note_cells(array, box);
  }
  end();
}

// Only the cells that go into halos have to be set by now.
void SaveFootprint::end_before_arriving(Level level) {
  if (!is_open_) return;
  for (const Level inner : agent_.shape().levels()) {
    for (const Route& route : catalog_.traffic(inner).outgoing) {
      if (inner < level || !route.halo) continue;
      SharedArray& array = catalog_[route.array];
      for (const Box3& box : distinct_boxes(array.tile()))
        note_cells(array, intersection(box, route.box));
    }
  }
  end();
}

void SaveFootprint::end_before_observing() {
  if (is_open_) end();
}

void SaveFootprint::end() {
  for (const PrivateBytes& state : catalog_.states()) {
    if (is_comparable(catalog_, state))
      note("state", state.name(), state.element(), {state.bytes()});
  }
  for (const LoopFrame& frame : loops_.frames()) {
    for (const auto& [id, collective] : frame.collectives.by_result) {
      const PrivateBytes& state = catalog_[id];
      if (is_comparable(catalog_, state))
        note("state", state.name(), state.element(), {bytes_in(collective.result())});
    }
    for (const auto& [id, request] : frame.requests) {
      note("state", catalog_[id].name(), catalog_[id].element(), {bytes_in(request.given)});
    }
  }
  is_open_ = false;
  if (const std::optional<Stored> first = std::exchange(expected_, {})) {
    compare(*first);
  } else {
    from_worker::Addendum addendum;
    store_string(addendum.spaces[space_id(ControlSpace::kFootprint)],
                 encode(Stored{agent_.circumstances().run, facts(), digests_}).header,
                 agent_.allocator());
    agent_.send(std::move(addendum));
  }
  digests_.clear();
}

void SaveFootprint::compare(const Stored& first) const {
  Digests differing;
  std::ranges::set_symmetric_difference(first.digests, digests_,
                                        std::inserter(differing, differing.end()));
  if (differing.empty()) return;
  std::vector<std::string> subjects;
  for (const auto& [subject, digest] : differing) subjects.push_back(subject);
  std::string message = describe_other_values(subjects);
  if (first.run != agent_.circumstances().run) {
    message +=
        ". The save is kept. If the difference is meant, as after a move to another kind of "
        "processor, resume with --accept-changed-program";
  }
  throw UsageError(message);
}

}  // namespace polder::worker
