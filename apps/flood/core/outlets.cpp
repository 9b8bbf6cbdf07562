#include "core/outlets.hpp"

#include <algorithm>
#include <tuple>

#include "core/ground.hpp"

namespace flood {
namespace {

void append_outlets(const Problem& problem, std::size_t number, const Window& cells,
                    std::vector<Outlet>& outlets) {
  const Outflow& outflow = problem.outflows[number];
  std::vector<float> marks(cells.size(), 1);
  if (outflow.mask) outflow.mask(cells, marks);
  if (std::ranges::count(marks, 0) == std::ssize(marks)) return;
  const Plane<const float> mask{marks.data(), cells};

  const Window around = cells.grown(outflow.edge ? 0 : 1);
  std::vector<float> heights(around.size(), kWall);
  const Plane<float> bed{heights.data(), around};
  read_bed(problem, bed.part(problem.grid()));
  for_each_cell(cells, [&](Index row, Index column) {
    if (*mask.at(row, column) == 0 || *bed.at(row, column) >= kWall) return;
    for (const Edge side : kEdges) {
      if (outflow.edge ? side == outflow.edge
                       : *bed.at(row + rows_toward(side), column + columns_toward(side)) >= kWall)
        outlets.push_back({row, column, side, number, *bed.at(row, column)});
    }
  });
}

}  // namespace

std::vector<Outlet> find_outlets(const Problem& problem, const Window& cells) {
  std::vector<Outlet> outlets;
  for (std::size_t number = problem.outflows.size(); number-- > 0;) {
    for (const Window& band : bands_of(problem.outflows[number].cells(problem.grid()) & cells))
      append_outlets(problem, number, band, outlets);
  }
  const auto place = [](const Outlet& one) { return std::tuple(one.row, one.column, one.side); };
  std::ranges::stable_sort(outlets, {}, place);
  outlets.erase(std::ranges::unique(outlets, {}, place).begin(), outlets.end());
  return outlets;
}

std::vector<Outlet> outlets_of(const Problem& problem, std::size_t outflow) {
  std::vector<Outlet> outlets =
      find_outlets(problem, problem.outflows[outflow].cells(problem.grid()));
  std::erase_if(outlets, [&](const Outlet& outlet) { return outlet.outflow != outflow; });
  return outlets;
}

}  // namespace flood
