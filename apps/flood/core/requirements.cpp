#include "core/requirements.hpp"

namespace flood {

std::vector<Window> find_witnesses(const Problem& problem, const Window& cells) {
  constexpr Index kCellsAtOnce = 1 << 18;
  const Index rows = kCellsAtOnce / (cells.columns() + 1) + 1;
  std::vector<Window> witnesses;
  for (const Requirement& requirement : problem.requirements) {
    bool is_met = false;
    for (Index top = cells.top; !cells.empty() && top < cells.bottom && !is_met; top += rows) {
      is_met = requirement.is_met_in(cells.rows_between(top, top + rows));
    }
    witnesses.push_back(is_met ? cells : Window{});
  }
  return witnesses;
}

void require_witnesses(const Problem& problem, std::span<const Window> witnesses) {
  const std::size_t count = problem.requirements.size();
  for (std::size_t number = 0; number < count; ++number) {
    bool is_met = false;
    for (std::size_t at = number; at < witnesses.size(); at += count)
      is_met |= !witnesses[at].empty();
    if (!is_met) throw InputError(problem.requirements[number].complaint);
  }
}

}  // namespace flood
