#include "cluster/structure_network.hpp"

#include <map>

namespace flood {
namespace {

using Node = polder::Node<NodeState, 2>;

polder::CellNetwork<NodeState> declare(polder::Stencil<2>& stencil, const Wiring& wiring) {
  std::vector<polder::Point<2>> cells;
  cells.reserve(wiring.nodes.size());
  for (const auto& [row, column] : wiring.nodes) cells.emplace_back(row, column);
  std::vector<polder::CellLink> links;
  links.reserve(wiring.links.size());
  for (const auto& [from, to, delay] : wiring.links) links.push_back({from, to, delay});
  return stencil.network<NodeState>("structures", cells, std::move(links));
}

std::pair<std::size_t, Index> place_of(const NodeRecord& record) {
  return {record.node, record.age};
}

}  // namespace

StructureNetwork::StructureNetwork(polder::Job& job, polder::Stencil<2>& stencil,
                                   const Wiring& wiring)
    : stencil_(stencil),
      links_(wiring.links.size()),
      network_(declare(stencil, wiring)),
      collected_(job.list<NodeRecord>("collected nodes")),
      mail_(job, "nodes") {}

Nodes StructureNetwork::nodes(const polder::Slice<2>& slice) const {
  return {[this, &slice](std::size_t node) { return slice.read(network_, node); }};
}

void StructureNetwork::step(const polder::Slice<2>& slice,
                            const std::function<void(const Nodes&)>& step_cells) const {
  std::map<std::size_t, NodeState> changed;
  step_cells(
      {nodes(slice).old, [&](std::size_t node, const NodeState& state) { changed[node] = state; }});
  slice.set(network_, [&](const Node& node) {
    const auto found = changed.find(node.number());
    NodeState state = found == changed.end() ? node.value() : found->second;
    if (node.number() < links_) state.heard = node.heard(node.number()).said;
    return state;
  });
}

void StructureNetwork::restore(const polder::Slice<2>& own,
                               std::span<const NodeRecord> records) const {
  std::map<std::pair<std::size_t, Index>, NodeState> states;
  for (const NodeRecord& record : records) states[place_of(record)] = record.state;
  own.set(network_, [&](const Node& node) { return states[{node.number(), NodeRecord::kOwn}]; });
  own.for_each_in_transit(network_, [&](std::size_t link, Index age, NodeState& sent) {
    sent = states[{link, age}];
  });
}

void StructureNetwork::collect() const {
  const auto give = [&](const polder::Step& step) {
    const polder::Slice<2> own = stencil_.own(step);
    std::vector<NodeRecord> records;
    own.for_each_node(network_, [&](const Node& node) {
      records.push_back({node.number(), NodeRecord::kOwn, node.value()});
    });
    own.for_each_in_transit(network_, [&](std::size_t link, Index age, const NodeState& sent) {
      records.push_back({link, age, {.said = sent.said}});
    });
    return records;
  };
  mail_.gather(give, [&](const polder::Step& step, std::vector<NodeRecord> all) {
    std::ranges::sort(all, {}, place_of);
    step.set(collected_, all);
  });
}

}  // namespace flood
