#include "worker/loops/stand_ins.hpp"

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

constexpr core::ArrayId kKeepsake{};

std::uint64_t source_of(core::ArrayId array) {
  return source_of_value(ValueKind::kSight, index(array));
}

}  // namespace

StandIns::Number StandIns::next_number() const {
  return static_cast<Number>(loops_.sights().size() + pending_.size());
}

void StandIns::note_view(SharedArray& array, std::uint64_t clock) {
  latest_.resize(catalog_.arrays().size() + 1);
  Latest& latest = latest_[index(array.id())];
  if (latest.clock != clock) {
    latest = {clock, next_number()};
    pending_.push_back({&array.tile(), array.tile().remember()});
  }
  loops_.journal().record(source_of(array.id()), core::bytes_of(latest.number));
}

void StandIns::note_keepsake(Describe describe) {
  const Number number = next_number();
  pending_.push_back({.describe = std::move(describe)});
  loops_.journal().record(source_of(kKeepsake), core::bytes_of(number));
}

void StandIns::take_sights() {
  for (const auto& [tile, moment, describe] : pending_) {
    loops_.sights().push_back(tile != nullptr ? tile->recollect(moment, allocator_)
                                              : chain_of(describe(), allocator_));
  }
  forget_pending();
  latest_.clear();
}

void StandIns::forget_pending() {
  for (const Pending& one : pending_) {
    if (one.tile != nullptr) one.tile->forget();
  }
  pending_.clear();
}

std::optional<StandIns::Number> StandIns::replay_number(std::uint64_t source) {
  const std::optional<Bytes> bytes = loops_.replay_if_next(source);
  return bytes ? std::optional(load_unaligned<Number>(bytes->data())) : std::nullopt;
}

// Without a sight it has the values of the save, which are of the kind that the program expects.
Tile& StandIns::tile(SharedArray& array) {
  const std::optional<Number> number = replay_number(source_of(array.id()));
  const auto [at, is_new] = shown_.try_emplace({array.id(), number, catalog_.relayout_count()},
                                               array.tile().format(), array.element().type);
  Tile& shown = at->second;
  if (!is_new) return shown;
  const auto has_moved = [](const LoopFrame& frame) {
    return frame.journal.has_value_of(ValueKind::kLayouts);
  };
  if (!has_moved_) has_moved_ = std::ranges::any_of(loops_.save(), has_moved);
  if (number) {
    shown.restore(save_[space_id(SpaceKind::kSight, *number)]);
  } else if (!*has_moved_) {
    shown.restore(save_[space_id(SpaceKind::kArray, index(array.id()))]);
  }
  return shown;
}

std::optional<std::string> StandIns::keepsake() {
  const std::optional<Number> number = replay_number(source_of(kKeepsake));
  if (!number) return std::nullopt;
  return load_string(save_[space_id(SpaceKind::kSight, *number)]);
}

void StandIns::end_superstep() {
  forget_pending();
  shown_.clear();
}

}  // namespace polder::worker
