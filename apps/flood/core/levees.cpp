#include "core/levees.hpp"

#include <cmath>
#include <tuple>

#include "core/resumed_water.hpp"

namespace flood {
namespace {

// The squared flow for each metre between the levels, from their heights above the crest. A broad
// crest flows freely until the lower is two thirds of the higher, and from then on as deep as that.
float conductance(float coefficient, float high, float low) {
  const float squared = coefficient * coefficient;
  return 3 * low >= 2 * high ? 6.75F * squared * low * low
                             : squared * high * high * high / (high - low);
}

// The water over the crest has inertia, and loses the head that the weir's formula needs for its
// flow. So a steady flow is the formula's, which by itself would swing where the levels meet.
FaceState over_crest(const scheme::Coefficients& step, float coefficient, float crest,
                     WaterColumn here, WaterColumn next, float old_flow) {
  const auto head_of = [&](WaterColumn cell) {
    return std::max(cell.depth - (crest - cell.bed), 0.0F);
  };
  const float high = std::max(head_of(here), head_of(next));
  if (high < step.dry_depth) return {};
  const float moving = step.deep.short_steps > 0 ? std::min(high, step.deep.common_depth) : high;
  const float pull = step.gravity * moving;
  const float pushed = old_flow + pull * (head_of(here) - head_of(next));
  const WaterColumn giver = pushed < 0 ? next : here;
  const float head = head_of(giver);
  if (head < step.dry_depth) return {};

  const float drag = pull / conductance(coefficient, high, std::min(head_of(here), head_of(next)));
  const float braked = std::abs(pushed) / (0.5F + std::sqrt(0.25F + drag * std::abs(pushed)));
  const float flow = std::copysign(std::min(braked, coefficient * head * std::sqrt(head)), pushed);
  // The speed that it gains over the crest is lost behind it.
  const float velocity = flow / giver.depth;
  if (std::abs(velocity) < scheme::kLeastSpeed) return {};
  return {velocity, scheme::with_grain(flow, here.depth + next.depth)};
}

std::vector<Levees::Piece> highest_pieces(const Problem& problem) {
  std::vector<Levees::Piece> pieces;
  for (std::size_t number = 0; number < problem.levees.size(); ++number) {
    const Levee& levee = problem.levees[number];
    for (const Crest& crest : levee.crests)
      pieces.push_back({crest.face, levee.gate ? kWall : crest.height,
                        levee.coefficient * crest.length, number});
  }
  const auto place = [](const CellFace& at) { return std::tuple(at.row, at.column, at.is_south); };
  std::ranges::stable_sort(
      pieces, {}, [&](const Levees::Piece& one) { return std::pair(place(one), -one.height); });
  pieces.erase(std::ranges::unique(pieces, {}, place).begin(), pieces.end());
  for (Levees::Piece& piece : pieces) {
    piece.may_sink =
        std::ranges::any_of(problem.breaches, [&](const Breach& one) { return one.takes(piece); });
  }
  return pieces;
}

}  // namespace

Levees::Levees(const Problem& problem)
    : problem_(problem), breaches_(problem), pieces_(highest_pieces(problem)) {}

void Levees::for_each_standing(const Tick& tick, const GroundView& ground, const Nodes& nodes,
                               const Window& cells, const auto& action) const {
  pieces_.for_each_in(cells, [&](const Piece& piece) {
    const std::optional<Series>& gate = problem_.levees[piece.levee].gate;
    float crest = gate ? static_cast<float>(gate->at(tick.end())) : piece.height;
    if (piece.may_sink) crest = breaches_.lowered(piece, crest, nodes, tick.end());
    if (crest > *ground.bed.at(piece.row, piece.column) &&
        crest > *ground.bed.at(piece.next_row(), piece.next_column()))
      action(piece, crest);
  });
}

void Levees::spill(const Tick& tick, const scheme::Coefficients& step, const GroundView& ground,
                   const Nodes& nodes, const WaterView& old, const Plane<const float>& depth,
                   const Water& next, const Window& box) const {
  const auto column_at = [&](Index row, Index column) {
    return WaterColumn{*ground.bed.at(row, column), *depth.at(row, column)};
  };
  for_each_standing(tick, ground, nodes, box, [&](const Piece& piece, float crest) {
    const auto of_face = [&](const auto& east, const auto& south) {
      return (piece.is_south ? south : east).at(piece.row, piece.column);
    };
    const FaceState face =
        over_crest(step, piece.coefficient, crest, column_at(piece.row, piece.column),
                   column_at(piece.next_row(), piece.next_column()), *of_face(old.east, old.south));
    *of_face(next.east, next.south) = face.flow;
    *of_face(next.east_velocity, next.south_velocity) = face.velocity;
  });
}

std::vector<CellFace> Levees::standing(const Tick& tick, const GroundView& ground,
                                       const Nodes& nodes, const Window& cells) const {
  std::vector<CellFace> faces;
  for_each_standing(tick, ground, nodes, cells,
                    [&](const CellFace& face, float) { faces.push_back(face); });
  return faces;
}

}  // namespace flood
