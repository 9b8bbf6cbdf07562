#include "stencil/rest_map.hpp"

#include <ranges>

namespace polder::stencil {

void Marks::cover(const Box3& cells) {
  const Box3 covered = blocks_.over(cells);
  if (covered == covered_) return;
  std::vector<std::atomic<std::uint8_t>> kinds(covered.size());
  for_each_point(intersection(covered, covered_), [&](const Point3& block) {
    kinds[ordinal_in(covered, block)].store(kinds_[ordinal_in(covered_, block)],
                                            std::memory_order_relaxed);
  });
  covered_ = covered;
  kinds_ = std::move(kinds);
}

void Marks::add(const Box3& cells, Kind kind) {
  for_each_point(intersection(blocks_.over(cells), covered_), [&](const Point3& block) {
    if (!has(block, kind))
      kinds_[ordinal_in(covered_, block)].fetch_or(kind, std::memory_order_relaxed);
  });
}

bool Marks::has(const Point3& block, Kind kind) const {
  return (kinds_[ordinal_in(covered_, block)].load(std::memory_order_relaxed) & kind) == kind;
}

// Fronts are counted along rows, and as many are taken to lie across them.
Unrest Marks::unrest_in(const Box3& cells) const {
  const Box3 blocks = blocks_.over(cells);
  if (blocks.empty()) return {};
  double moving = 0;
  double fronts = 0;
  for_each_row(blocks, [&](const Point3& first) {
    const auto* row = &kinds_[ordinal_in(covered_, first)];
    const auto moves = [&](Index at) { return row[at].load(std::memory_order_relaxed) == kMoves; };
    for (Index at = 0; at < blocks.extent(2); ++at) {
      moving += moves(at);
      fronts += at > 0 && moves(at) != moves(at - 1);
    }
  });
  const auto all = static_cast<double>(blocks.size());
  return {moving / all, 2 * fronts / all};
}

std::vector<Point3> Marks::find(const Box3& blocks, Kind kind) const {
  std::vector<Point3> found;
  found.reserve(blocks.size());
  for_each_point(blocks, [&](const Point3& block) {
    if (has(block, kind)) found.push_back(block);
  });
  return found;
}

FirstActiveSteps Marks::spread(const Grid& grid, const Box3& cells, Index steps) const {
  const Box3 blocks = overlap(blocks_.over(grid.origin_of(cells, steps)), covered_);
  return {grid, blocks, find(blocks, kMoves), steps};
}

FirstActiveSteps Marks::changed(const Grid& grid, const Box3& cells) const {
  return {grid, blocks_.over(cells), find(blocks_.over(cells), kChanged), 0};
}

Marks& RestMap::at(Index step) {
  return marks_.try_emplace(step, grid_, storage_.cells()).first->second;
}

void RestMap::drop_before(Index step) { marks_.erase(marks_.begin(), marks_.lower_bound(step)); }

void RestMap::cover_storage() {
  for (auto& [step, marks] : marks_) marks.cover(storage_.cells());
}

void RestMap::begin_advance() {
  if (marks_.empty()) return;
  auto present = marks_.extract(marks_.begin());
  present.key() = 0;
  marks_.clear();
  marks_.insert(std::move(present));
}

void RestMap::for_each_block(std::span<const Box3> boxes,
                             const std::function<void(const Box3&)>& visit) {
  constexpr Index kBlocksTogether = 256;
  const Blocks blocks(grid_);
  std::vector<Box3> bands;
  for (const Box3& box : boxes) {
    for (const Box3& band : bands_of(blocks.over(box), kBlocksTogether)) {
      bands.push_back(intersection(box, blocks.cells_of(band)));
    }
  }
  threads_.for_each(bands.size(), [&](std::size_t band) {
    for_each_point(blocks.over(bands[band]), [&](const Point3& block) {
      visit(intersection(bands[band], blocks.cells_of(block)));
    });
  });
}

void RestMap::recall(const core::RawRules& rules, const Box3& box, Index present) {
  if (is_known_.exchange(true)) return;
  Marks& marks = at(present) = Marks(grid_, storage_.cells());
  for_each_block({&box, 1}, [&](const Box3& cells) {
    marks.add(cells, rules.rests(storage_.slice(cells)) ? Marks::kChanged : Marks::kMoves);
  });
}

void RestMap::stir(const Leg& leg, std::span<const Box3> boxes) {
  for (auto at = marks_.lower_bound(leg.first); at != marks_.lower_bound(leg.end()); ++at) {
    for (const Box3& box : boxes) at->second.add(box, Marks::kMoves);
  }
}

// A staircase has cells of all the leg's steps.
void RestMap::receive(const core::RawRules& rules, const Leg& leg, Index steps_ahead,
                      std::span<const Manifest> manifests) {
  std::vector<Box3> flats;
  std::vector<Box3> flights;
  for (const Manifest& manifest : manifests) {
    flats.push_back(manifest.flat);
    std::ranges::copy(manifest.staircase, std::back_inserter(flights));
  }
  const auto slice_of = [&](const Box3& cells) {
    return storage_.slice(cells, steps_ahead + leg.steps);
  };
  Marks& at_end = at(leg.end());
  for_each_block(flats, [&](const Box3& cells) {
    at_end.add(cells, rules.rests(slice_of(cells)) ? Marks::kChanged : Marks::kMoves);
  });
  const auto first = marks_.lower_bound(leg.first);
  const auto end = marks_.upper_bound(leg.end());
  for_each_block(flights, [&](const Box3& cells) {
    const bool rests = rules.rests(slice_of(cells)) && storage_.is_mirrored(cells);
    for (auto at = first; at != end; ++at)
      at->second.add(cells, rests ? Marks::kChanged : Marks::kMoves);
  });
}

}  // namespace polder::stencil
