#include "plan/miniature.hpp"

#include <map>
#include <memory>

namespace flood {
namespace {

using Cell = std::pair<Index, Index>;  // a row and a column

std::vector<Field*> fields_of(Problem& problem) {
  std::vector<Field*> fields{&problem.bed, &problem.manning_field, &problem.initial_depth};
  for (Level& level : problem.levels) fields.push_back(&level.mask);
  std::erase_if(fields, [](const Field* field) { return !*field; });
  return fields;
}

Window window_of(const Cell& cell) {
  return {cell.first, cell.second, cell.first + 1, cell.second + 1};
}

float value_at(const Field& field, const Cell& cell) {
  float value = 0;
  field(window_of(cell), {&value, 1});
  return value;
}

template <class Action>
void for_each_place(const Window& window, Action action) {
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index column = window.left; column < window.right; ++column) action(Cell{row, column});
  }
}

template <class Value>
Field field_of(Value value) {
  return [value](const Window& window, std::span<float> values) {
    auto next = values.begin();
    for_each_place(window, [&](const Cell& cell) { *next++ = value(cell); });
  };
}

// The wide cells that have some of the window.
Window covering(const Window& window, Index spacing) {
  return {window.top / spacing, window.left / spacing, (window.bottom + spacing - 1) / spacing,
          (window.right + spacing - 1) / spacing};
}

// For each wide cell that has some of the inflow, one of the inflow's own cells in it.
std::map<Cell, Cell> mouths_of(const Inflow& inflow, Index spacing) {
  std::map<Cell, Cell> mouths;
  for (const Window& window : inflow.cells) {
    for_each_place(covering(window, spacing), [&](const Cell& cell) {
      mouths[cell] = {std::max(window.top, cell.first * spacing),
                      std::max(window.left, cell.second * spacing)};
    });
  }
  return mouths;
}

// As much water as before, although the cells reach beyond the box.
void widen(Rain& rain, Index spacing) {
  const auto area = static_cast<double>(rain.cells.size());
  rain.cells = covering(rain.cells, spacing);
  const auto wide_area = static_cast<double>(rain.cells.size() * spacing * spacing);
  for (double& rate : rain.rate.values) rate *= area / wide_area;
}

}  // namespace

Problem miniature(const Problem& problem, Index spacing) {
  Problem small = problem;
  small.rows = covering(problem.grid(), spacing).rows();
  small.columns = covering(problem.grid(), spacing).columns();
  small.cell_size *= static_cast<double>(spacing);
  small.time_step.reset();
  small.gauge_every = small.frame_every = 0;
  small.gauges.clear();
  for (Rain& rain : small.rains) widen(rain, spacing);

  // A cell's middle may be a wall, which would lose a whole river.
  std::map<Cell, Cell> all_mouths;
  for (Inflow& inflow : small.inflows) {
    std::map<Cell, Cell> mouths = mouths_of(inflow, spacing);
    inflow.cells.clear();
    for (const auto& mouth : mouths) inflow.cells.push_back(window_of(mouth.first));
    all_mouths.merge(mouths);
  }
  const auto source_of = [all_mouths, spacing, grid = problem.grid()](const Cell& cell) {
    if (all_mouths.contains(cell)) return all_mouths.at(cell);
    return Cell{std::min(cell.first * spacing + spacing / 2, grid.bottom - 1),
                std::min(cell.second * spacing + spacing / 2, grid.right - 1)};
  };
  for (Field* field : fields_of(small)) {
    *field = field_of(
        [fine = *field, source_of](const Cell& cell) { return value_at(fine, source_of(cell)); });
  }
  return small;
}

std::vector<float> read_share(Problem problem, int share, int shares) {
  const std::vector<Field*> fields = fields_of(problem);
  const Index cells = problem.rows * problem.columns;
  std::vector<float> values;
  for (Index cell = cells * share / shares; cell < cells * (share + 1) / shares; ++cell) {
    for (const Field* field : fields) {
      values.push_back(value_at(*field, {cell / problem.columns, cell % problem.columns}));
    }
  }
  return values;
}

Problem with_shares(Problem problem, std::vector<float> values) {
  const auto table = std::make_shared<const std::vector<float>>(std::move(values));
  const std::vector<Field*> fields = fields_of(problem);
  const Index count = std::ssize(fields);
  for (Index at = 0; at < count; ++at) {
    *fields[at] = field_of([table, count, at, columns = problem.columns](const Cell& cell) {
      return table->at((cell.first * columns + cell.second) * count + at);
    });
  }
  return problem;
}

}  // namespace flood
