#include "stencil/networks.hpp"

#include <fmt/core.h>

#include "model/errors.hpp"
#include "model/operations.hpp"
#include "polder/error.hpp"
#include "polder/stencil_network.hpp"

namespace polder::stencil {
namespace {

using Purpose = core::RawSlice::Purpose;

constexpr Index kMostDelay = Index{1} << 20;

}  // namespace

void complete(core::NetworkSpec& spec, const Grid& grid) {
  if (grid.is_periodic()) throw UsageError("a periodic stencil cannot have a network");
  for (const Point3& cell : spec.cells) {
    if (grid.bounds.contains(cell)) continue;
    throw UsageError(fmt::format("network '{}' has a node at {}, which is beyond the grid",
                                 spec.name, describe(cell, 3 - grid.first_axis)));
  }
  for (auto& [from, to, delay] : spec.links) {
    if (std::max(from, to) >= spec.cells.size()) {
      throw UsageError(fmt::format("network '{}' has a link from node {} to {}, but only {} nodes",
                                   spec.name, from, to, spec.cells.size()));
    }
    const Index least = least_delay(spec.cells[from], spec.cells[to], grid.reach);
    if (delay == 0) delay = least;
    if (delay >= least && delay <= kMostDelay) continue;
    throw UsageError(fmt::format(
        "in network '{}', the link from node {} to {} needs a delay from {} to {} steps. Nothing "
        "travels further than the stencil's reach in a step",
        spec.name, from, to, least, kMostDelay));
  }
}

Networks::Networks(const Grid& grid, std::span<const core::NetworkSpec> specs)
    : grid_(grid), specs_(specs) {
  for (const core::NetworkSpec& spec : specs) {
    Wiring wiring{lines_.size(), lines_.size() + spec.links.size()};
    wiring.lines_from.resize(spec.cells.size());
    const auto add_line = [&](const CellLink& link) {
      wiring.lines_from[link.from].push_back(lines_.size());
      lines_.emplace_back(spec.cells[link.from], spec.cells[link.to], link.delay, grid.reach,
                          spec.element_bytes);
    };
    std::ranges::for_each(spec.links, add_line);
    for (std::size_t node = 0; node < spec.cells.size(); ++node) {
      add_line({node, node, 1});
      wiring.nodes_by_cell.push_back(node);
    }
    std::ranges::stable_sort(wiring.nodes_by_cell, {},
                             [&](std::size_t node) { return spec.cells[node].at; });
    wirings_.push_back(std::move(wiring));
  }
}

void Networks::hold(const Box3& cells) {
  held_.clear();
  for (DelayLine& line : lines_) {
    overlap(line.path(), cells).empty() ? line.release() : held_.push_back(&line);
  }
  look_ahead(steps_ahead_);
}

void Networks::look_ahead(Index steps) {
  steps_ahead_ = std::max(steps_ahead_, steps);
  for (DelayLine* line : held_) line->hold(steps_ahead_);
}

void Networks::pass(Index steps) {
  for (DelayLine* line : held_) line->pass(steps);
}

std::vector<Box3> Networks::cells_with_nodes(const Box3& cells) const {
  std::vector<Box3> boxes;
  for (std::size_t network = 0; network < specs_.size(); ++network) {
    for (const std::size_t node : nodes_in(network, cells)) {
      boxes.push_back(box_of(cell_of({network, node})));
    }
  }
  return boxes;
}

void Networks::carry_on(const core::RawSlice& slice) {
  for (std::size_t network = 0; network < specs_.size(); ++network) {
    for (const std::size_t node : nodes_in(network, slice.box)) {
      set(slice, {network, node}, value_of(slice, {network, node}));
    }
  }
}

std::vector<std::span<std::byte>> Networks::values_in(const Passage& passage) {
  std::vector<std::span<std::byte>> values;
  for (DelayLine* line : held_) {
    for (const Index birth : line->births_in(passage)) values.push_back(line->born(birth));
  }
  return values;
}

std::string Networks::pack(const Passage& passage) {
  std::string packed;
  for (const core::Bytes value : values_in(passage)) packed += chars_in(value);
  return packed;
}

void Networks::unpack(const Passage& passage, core::Bytes packed) {
  const bool are_zeros = packed.empty();
  for (const std::span<std::byte> value : values_in(passage)) {
    std::ranges::fill(value, std::byte{});
    if (are_zeros) continue;
    POLDER_ASSERT(value.size() <= packed.size());
    std::ranges::copy(packed.first(value.size()), value.begin());
    packed = packed.subspan(value.size());
  }
  POLDER_ASSERT(packed.empty());
}

Point3 Networks::cell_of(core::NodeId node) const {
  return specs_[node.network].cells[node.number];
}

std::vector<std::size_t> Networks::nodes_in(std::size_t network, const Box3& box) const {
  if (box.empty()) return {};
  const std::vector<std::size_t>& sorted = wirings_.at(network).nodes_by_cell;
  const std::vector<Point3>& cells = specs_[network].cells;
  const auto place_of = [&](std::size_t node) { return cells[node].at; };
  std::vector<std::size_t> found;
  std::copy_if(std::ranges::lower_bound(sorted, box.begin.at, {}, place_of),
               std::ranges::upper_bound(sorted, minus(box.end, {1, 1, 1}).at, {}, place_of),
               std::back_inserter(found),
               [&](std::size_t node) { return box.contains(cells[node]); });
  return found;
}

DelayLine& Networks::line_of(core::NodeId node) {
  return lines_[wirings_[node.network].first_node + node.number];
}

void Networks::require_values() const {
  if (!are_missing_) return;
  throw UsageError(
      "this save is an earlier release's. A superstep read a network in own() and left its loop, "
      "and the save lacks the values that it saw. It is kept. If no result depends on them, resume "
      "with --accept-incomplete-save. Otherwise first write the loop's outcome into the program");
}

core::Bytes Networks::value_of(const core::RawSlice& slice, core::NodeId node) {
  require_values();
  return line_of(node).born(slice.steps_ahead);
}

core::Bytes Networks::heard(const core::RawSlice& slice, core::NodeId node, std::size_t link) {
  const core::NetworkSpec& spec = specs_[node.network];
  if (slice.purpose != Purpose::kStep) throw UsageError("only a kernel can hear a link");
  if (link >= spec.links.size() || spec.links[link].to != node.number) {
    throw UsageError(fmt::format("network '{}' has no link {} that leads to node {}", spec.name,
                                 link, node.number));
  }
  return lines_[wirings_[node.network].first_link + link].heard_in(slice.steps_ahead);
}

void Networks::set(const core::RawSlice& slice, core::NodeId node, core::Bytes value) {
  if (slice.purpose == Purpose::kRead) {
    throw UsageError("only a kernel, or a slice of own(), can set a network's nodes");
  }
  const Index birth = slice.steps_ahead + (slice.purpose == Purpose::kStep ? 1 : 0);
  for (const std::size_t line : wirings_[node.network].lines_from[node.number]) {
    std::ranges::copy(value, lines_[line].born(birth).begin());
  }
}

std::vector<core::InTransit> Networks::in_transit(const core::RawSlice& slice,
                                                  std::size_t network) {
  if (slice.purpose != Purpose::kOwn) {
    throw UsageError("only a slice of own() gives the values that are in transit");
  }
  std::vector<core::InTransit> found;
  for (std::size_t link = 0; link < specs_[network].links.size(); ++link) {
    DelayLine& line = lines_[wirings_[network].first_link + link];
    for (const Index birth : line.births_in({{grid_, 0}, slice.box, slice.box})) {
      require_values();
      found.push_back({link, -birth, line.born(birth)});
    }
  }
  return found;
}

}  // namespace polder::stencil
