#include "core/breaches.hpp"

namespace flood {
namespace {

// Rain on a levee's crown stands high, but sets nothing off.
constexpr float kLeastPressingDepth = 0.1F;  // m

constexpr double kNever = std::numeric_limits<double>::infinity();

// With room for vectors that load beyond the ends of its rows.
Plane<float> copy_for_thread(const Plane<const float>& bed, const Window& cells) {
  thread_local std::vector<float> memory;
  memory.resize(std::max(memory.size(), cells.size() + 4 * kLineCells));
  const Plane<float> copy{&memory[2 * kLineCells], cells};
  for (Index row = cells.top; row < cells.bottom; ++row)
    std::copy_n(bed.at(row, cells.left), cells.columns(), copy.at(row, cells.left));
  return copy;
}

}  // namespace

std::pair<double, double> gap_in(const Crest& crest, const Breach& breach) {
  if (!breach.box) return {0, breach.takes(crest.face) ? 1 : 0};
  if (!breach.cells.grown(1).contains(crest.face.row, crest.face.column)) return {};
  std::pair<double, double> gap{0, 1};
  for (const auto axis : {&GridPoint::row, &GridPoint::column}) {
    const double way = crest.drawn[1].*axis - crest.drawn[0].*axis;
    const double first = (*breach.box)[0].*axis - crest.drawn[0].*axis;
    const double last = (*breach.box)[1].*axis - crest.drawn[0].*axis;
    if (way != 0) {
      gap.first = std::max(gap.first, std::min(first / way, last / way));
      gap.second = std::min(gap.second, std::max(first / way, last / way));
    } else if (first > 0 || last < 0) {
      return {};
    }
  }
  return gap;
}

float worn_down(const Breach& breach, float height, double seconds) {
  if (seconds <= 0 || height <= breach.bottom || height >= kWall) return height;
  if (seconds >= breach.duration) return breach.bottom;
  return static_cast<float>(height + (breach.bottom - height) * (seconds / breach.duration));
}

std::size_t Breaches::node_at(std::size_t breach, Index row, Index column) const {
  const Window cells = in_and_around(problem_.breaches[breach], problem_);
  return first_nodes_[breach] + (row - cells.top) * cells.columns() + column - cells.left;
}

std::optional<double> Breaches::start_of(std::size_t breach, const Nodes& nodes, Index row,
                                         Index column) const {
  if (!problem_.breaches[breach].level) return problem_.breaches[breach].start;
  const NodeState state = nodes.old(node_at(breach, row, column));
  return state.is_on ? std::optional(state.since) : std::nullopt;
}

// All cells come to know the earliest start.
void Breaches::watch(const Tick& tick, const GroundView& ground, const WaterView& old,
                     const Nodes& nodes, const Window& box) const {
  for (std::size_t number = 0; number < first_nodes_.size(); ++number) {
    const Breach& breach = problem_.breaches[number];
    if (!breach.level) continue;
    const Window cells = in_and_around(breach, problem_);
    const Window around = (cells & box).grown(1) & cells;
    std::vector<double> starts;
    for_each_cell(around, [&](Index row, Index column) {
      starts.push_back(start_of(number, nodes, row, column).value_or(kNever));
    });
    const Plane<const double> known{starts.data(), around};
    for_each_cell(cells & box, [&](Index row, Index column) {
      const float depth = *old.depth.at(row, column);
      const bool gives_way =
          depth >= kLeastPressingDepth && *ground.bed.at(row, column) + depth >= *breach.level;
      double start = gives_way ? tick.start : kNever;
      for_each_cell(Window{row, column, row + 1, column + 1}.grown(1) & cells,
                    [&](Index y, Index x) { start = std::min(start, *known.at(y, x)); });
      if (start < *known.at(row, column))
        nodes.set(node_at(number, row, column), {.since = start, .is_on = 1});
    });
  }
}

GroundView Breaches::lowered(GroundView ground, const Nodes& nodes, double time,
                             const Window& cells) const {
  Plane<float> bed;
  for (std::size_t number = 0; number < first_nodes_.size(); ++number) {
    const Breach& breach = problem_.breaches[number];
    for_each_cell(breach.cells & cells, [&](Index row, Index column) {
      const std::optional<double> start = start_of(number, nodes, row, column);
      if (!start || time <= *start) return;
      if (!bed.data) ground.bed = bed = copy_for_thread(ground.bed, cells);
      *bed.at(row, column) = worn_down(breach, *bed.at(row, column), time - *start);
    });
  }
  return ground;
}

float Breaches::lowered(std::size_t breach, const CellFace& face, float crest, const Nodes& nodes,
                        double time) const {
  const auto start = start_of(breach, nodes, face.row, face.column);
  return start ? worn_down(problem_.breaches[breach], crest, time - *start) : crest;
}

}  // namespace flood
