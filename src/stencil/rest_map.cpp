#include "stencil/rest_map.hpp"

#include <ranges>

namespace polder::stencil {
namespace {

std::vector<Point3> joined(const std::vector<std::vector<Point3>>& lists) {
  std::vector<Point3> all;
  std::ranges::copy(std::views::join(lists), std::back_inserter(all));
  return all;
}

}  // namespace

void RestMap::cover_storage() {
  const Box3 covered = blocks_.over(storage_.cells());
  if (covered == covered_) return;
  std::vector<Block> found(covered.size(), Block::kStale);
  for_each_point(intersection(covered, covered_),
                 [&](const Point3& block) { found[ordinal_in(covered, block)] = (*this)[block]; });
  covered_ = covered;
  found_ = std::move(found);
}

void RestMap::forget(const Box3& cells) {
  for_each_point(blocks_.over(cells), [&](const Point3& block) { (*this)[block] = Block::kStale; });
}

void RestMap::survey_piece(const Survey& survey, const Box3& box, const Box3& piece,
                           Findings& findings) {
  constexpr Index kBlocksTogether = 256;
  constexpr Index kLegsBetweenLooks = 8;  // at a block that moved, since each look is a cache miss
  const std::vector<Box3> bands = bands_of(blocks_.over(piece), kBlocksTogether);
  std::vector<std::vector<Point3>> settled(bands.size());
  threads_.for_each(bands.size(), [&](std::size_t band) {
    for_each_point(bands[band], [&](const Point3& at) {
      Block& block = (*this)[at];
      if (block == Block::kRests) return;
      if (block == Block::kMoved && (survey.number + at[1]) % kLegsBetweenLooks != 0) return;
      const Box3 cells = intersection(piece, blocks_.cells_of(at));
      block = Block::kMoved;
      if (!survey.rules.rests(storage_.slice(cells, survey.steps_ahead))) return;
      storage_.mirror(cells, survey.steps_ahead);
      settled[band].push_back(at);
      // In a leg of no steps, it has yet to be stepped.
      const bool is_whole = cells == intersection(box, blocks_.cells_of(at));
      block = is_whole && survey.steps > 0 ? Block::kRests : Block::kStale;
    });
  });
  std::ranges::copy(joined(settled), std::back_inserter(findings.settled));
  for_each_point(blocks_.over(piece), [&](const Point3& at) {
    if ((*this)[at] == Block::kMoved) findings.moving.push_back(at);
  });
}

FirstActiveSteps RestMap::survey_base(const Survey& survey, const Box3& box,
                                      std::span<const Box3> pieces, Findings& findings) {
  if (!survey.rules.rests) return FirstActiveSteps(grid_);
  for (const Box3& piece : pieces) survey_piece(survey, box, piece, findings);
  return spread_from(findings.moving, survey);
}

// Flights share blocks, so each first gathers its own findings.
FirstActiveSteps RestMap::survey_staircases(const Survey& survey, std::span<const Box3> flights) {
  if (!survey.rules.rests) return FirstActiveSteps(grid_);
  std::vector<std::vector<Point3>> found(flights.size());
  threads_.for_each(flights.size(), [&](std::size_t flight) {
    for_each_point(blocks_.over(flights[flight]), [&](const Point3& at) {
      if ((*this)[at] == Block::kRests) return;
      const Box3 cells = intersection(flights[flight], blocks_.cells_of(at));
      if (survey.rules.rests(storage_.slice(cells)) && storage_.is_mirrored(cells)) return;
      found[flight].push_back(at);
    });
  });
  return spread_from(joined(found), survey);
}

FirstActiveSteps RestMap::spread_from(std::vector<Point3> moving, const Survey& survey) {
  for (const Box3& box : survey.stirred) {
    for_each_point(blocks_.over(overlap(box, storage_.cells())),
                   [&](const Point3& at) { moving.push_back(at); });
  }
  FirstActiveSteps first_steps(survey.grid, covered_, moving, survey.steps);
  for_each_point(covered_, [&](const Point3& at) {
    if ((*this)[at] == Block::kRests && first_steps.ever_moves(at)) (*this)[at] = Block::kStale;
  });
  return first_steps;
}

}  // namespace polder::stencil
