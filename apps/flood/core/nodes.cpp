#include "core/nodes.hpp"

#include <fmt/format.h>

#include <map>

#include "core/breaches.hpp"

namespace flood {

Wiring::Wiring(const Problem& problem) {
  std::map<std::string, int> counts;  // several may lie side by side in the same cells
  const auto add_part = [&](const std::string& place, std::size_t count) {
    parts.push_back({fmt::format("{} #{}", place, ++counts[place]), nodes.size(), count});
  };
  for (const Pipe& pipe : problem.pipes) {
    const char* const kind = std::holds_alternative<Pump>(pipe.kind) ? "pump" : "culvert";
    for (const Pipe::Strand& strand : pipe.strands) {
      const auto& [from, to] = strand;
      add_part(fmt::format("{} {} {} {} {}", kind, from.row, from.column, to.row, to.column), 2);
      links.push_back({nodes.size() + 1, nodes.size(), strand.delay()});
      links.push_back({nodes.size(), nodes.size() + 1, strand.delay()});
      nodes.push_back({from.row, from.column});
      nodes.push_back({to.row, to.column});
    }
  }
  const auto add_cells = [&](const char* kind, const Window& place, const Window& cells) {
    add_part(fmt::format("{} {} {} {} {}", kind, place.top, place.left, place.bottom, place.right),
             cells.size());
    for_each_cell(cells, [&](Index row, Index column) { nodes.push_back({row, column}); });
  };
  for (const Breach& breach : problem.breaches) {
    first_of_breach.push_back(nodes.size());
    if (breach.level) add_cells("breach", breach.cells, in_and_around(breach, problem));
  }
  for (const Level& level : problem.levels) {
    if (!level.is_open || !problem.inflows_to_open_edges) continue;
    first_of_open_edge.push_back(nodes.size());
    const Window cells = cells_on(*level.edge, problem.grid());
    add_cells("open edge", cells, cells);
  }
}

Switchboard::Switchboard(const Problem& problem) {
  Wiring wiring(problem);
  links_ = std::move(wiring.links);
  old_.resize(wiring.nodes.size());
  for (const Wiring::Link& link : links_) on_the_way_.emplace_back(link.delay);
  restore(problem.earlier.nodes());
}

Nodes Switchboard::nodes() {
  return {[this](std::size_t node) { return old_[node]; },
          [this](std::size_t node, const NodeState& state) { next_[node] = state; }};
}

void Switchboard::end_step() {
  for (const Wiring::Link& link : links_) {
    std::deque<Signal>& signals = on_the_way_[link.to];
    next_[link.to].heard = signals.back();
    signals.pop_back();
    signals.push_front(next_[link.from].said);
  }
  old_ = next_;
}

std::vector<NodeRecord> Switchboard::records() const {
  std::vector<NodeRecord> records;
  for (std::size_t node = 0; node < old_.size(); ++node) {
    records.push_back({node, NodeRecord::kOwn, old_[node]});
    for (Index age = 0; node < links_.size() && age < links_[node].delay; ++age)
      records.push_back({node, age, {.said = on_the_way_[node][age]}});
  }
  return records;
}

void Switchboard::restore(std::span<const NodeRecord> records) {
  for (const auto& [node, age, state] : records) {
    if (age == NodeRecord::kOwn) {
      old_[node] = state;
    } else {
      on_the_way_[node][age] = state.said;
    }
  }
  next_ = old_;
}

}  // namespace flood
