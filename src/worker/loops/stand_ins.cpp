#include "worker/loops/stand_ins.hpp"

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kMostTileBytes = std::size_t{256} << 10;

// Copies stay in the outer journal, and so in saves, until the outer superstep ends.
constexpr std::size_t kMostOuterBytes = std::size_t{16} << 20;

std::uint64_t source_of(core::ArrayId array) {
  return source_of_value(ValueKind::kTile, index(array));
}

}  // namespace

void StandIns::note_view(core::ArrayId array, core::ViewMode mode) {
  viewed_.insert(array);
  if (mode == core::ViewMode::kUpdate) keep(array);
}

void StandIns::keep_viewed() {
  for (const core::ArrayId array : viewed_) keep(array);
}

void StandIns::keep(core::ArrayId array) {
  if (kept_.contains(array)) return;
  kept_.insert(array);
  const Tile& tile = catalog_[array].tile();
  if (tile.format().bytes > kMostTileBytes || loops_.outer_journal().size() > kMostOuterBytes) {
    return loops_.journal().note_gap();
  }
  loops_.journal().record(source_of(array), {tile.front(), tile.format().bytes});
}

Tile& StandIns::tile(SharedArray& array) {
  Tile*& shown = shown_[array.id()];
  if (shown != nullptr) return *shown;
  shown = &tiles_.emplace_back(array.tile().format(), array.element().type);
  const auto has_moved = [](const LoopFrame& frame) {
    return frame.journal.has_value_of(ValueKind::kLayouts);
  };
  const SpaceId space = space_id(SpaceKind::kArray, index(array.id()));
  if (const std::optional<Bytes> cells = loops_.replay_if_next(source_of(array.id()))) {
    shown->apply(Operation::kPut, {0, *cells});
  } else if (save_.contains(space) && std::ranges::none_of(loops_.save(), has_moved)) {
    shown->restore(save_.at(space));
  }
  return *shown;
}

void StandIns::pass_boundary() {
  viewed_.clear();
  kept_.clear();
  shown_.clear();
}

void StandIns::end_superstep() {
  pass_boundary();
  if (!tiles_.empty()) tiles_.clear();
}

}  // namespace polder::worker
