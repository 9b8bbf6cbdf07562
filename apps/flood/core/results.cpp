#include "core/results.hpp"

#include <random>

#include "core/problem.hpp"

namespace flood {
namespace {

// Each block is a file of each layer, which argues for large ones. But a block that several
// machines hold must be brought together, and each thread needs a few.
Index block_side(const Window& grid) {
  constexpr std::size_t kEnoughBlocks = 64;
  constexpr std::size_t kMostBlocks = 8192;
  const auto count = [&](Index side) { return grid.size() / (side * side); };
  Index side = count(512) < kEnoughBlocks ? 256 : 512;
  while (side < 2048 && count(side) > kMostBlocks) side *= 2;
  return side;
}

}  // namespace

Blocks::Blocks(const Window& grid)
    : grid_(grid),
      side_(block_side(grid)),
      down_((grid.rows() + side_ - 1) / side_),
      across_((grid.columns() + side_ - 1) / side_) {}

Window Blocks::window(Index block) const {
  const Index top = block / across_ * side_;
  const Index left = block % across_ * side_;
  return grid_ & Window{top, left, top + side_, left + side_};
}

std::vector<Index> Blocks::touching(const Window& cells) const {
  std::vector<Index> blocks;
  if (cells.empty()) return blocks;
  for (Index row = cells.top / side_; row * side_ < cells.bottom; ++row) {
    for (Index column = cells.left / side_; column * side_ < cells.right; ++column) {
      blocks.push_back(row * across_ + column);
    }
  }
  return blocks;
}

FinalCells FinalCells::part(const Window& cells) const {
  FinalCells part;
  for (const auto plane : kPlanes) part.*plane = (this->*plane).part(cells);
  return part;
}

FinalCells final_cells(const GroundView& ground, const WaterView& water, const Peaks& peaks,
                       const HazardPeaks& hazards, const FinalCells::Values& breached_bed) {
  return {ground.bed,          water.depth,          water.east,           water.south,
          water.east_velocity, water.south_velocity, peaks.greatest_depth, peaks.arrival_time,
          hazards.speed,       hazards.hazard,       peaks.peak_time,      peaks.time_flooded,
          peaks.peak_height,   breached_bed};
}

std::uint64_t new_draft_number() {
  std::random_device random;
  return std::uint64_t{random()} << 32 | random();
}

void write_alone(const Results& results, const Tables& tables, const FinalCells& cells) {
  std::vector<BlockSizes> sizes;
  std::vector<std::string> summaries;
  std::vector<std::string> bodies;
  for (Index block = 0; block < results.blocks().count(); ++block) {
    PackedBlock packed = results.pack(cells.part(results.blocks().window(block)));
    sizes.push_back(packed.sizes);
    summaries.push_back(std::move(packed.summary));
    bodies.push_back(std::move(packed.body));
  }
  const std::unique_ptr<Draft> draft = results.draft(new_draft_number());
  const std::vector<BlockPlace> places = results.place(sizes);
  draft->begin();
  draft->contribute(0, [&] {
    for (Index block = 0; block < std::ssize(bodies); ++block)
      draft->write_block(block, places[block], bodies[block]);
    draft->write_rest(tables, places, summaries);
  });
  if (!draft->publish(1)) refuse_removed_draft();
}

void refuse_to_replace(const std::string& input) {
  throw InputError("the results would replace " + input +
                   ", which this run reads. Give each run its own --out");
}

void refuse_removed_draft() {
  throw InputError(
      "the results were removed before they were whole. Give each forecast its own --out.");
}

}  // namespace flood
