#include "model/boxes.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace polder {
namespace {

struct Item {
  const Box3* box;
  bool wanted;
};

// The items are in order of their first column.
void sweep_columns(const std::vector<Item>& items, Box3 slab, std::vector<Box3>& out) {
  Index wanted_until = items.front().box->begin[2];
  Index settled_until = wanted_until;
  const auto settle = [&](Index column) {
    slab.begin[2] = settled_until;
    slab.end[2] = std::min(wanted_until, column);
    if (!slab.empty()) out.push_back(slab);
    settled_until = std::max(settled_until, column);
  };
  for (const Item& item : items) {
    settle(item.box->begin[2]);
    Index& until = item.wanted ? wanted_until : settled_until;
    until = std::max(until, item.box->end[2]);
  }
  settle(wanted_until);
}

// Sweeps along dimension `d`. Every item spans `slab` in the dimensions before it.
void sweep(std::vector<Item> items, std::size_t d, Box3 slab, std::vector<Box3>& out) {
  if (std::ranges::none_of(items, &Item::wanted)) return;
  std::ranges::sort(items, {}, [d](const Item& item) { return item.box->begin[d]; });
  if (d == 2) return sweep_columns(items, slab, out);

  std::vector<Index> edges;
  for (const Item& item : items) edges.insert(edges.end(), {item.box->begin[d], item.box->end[d]});
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());

  std::vector<Item> active;
  auto next = items.begin();
  for (std::size_t i = 0; i + 1 < edges.size(); ++i) {
    slab.begin[d] = edges[i];
    slab.end[d] = edges[i + 1];
    std::erase_if(active, [&](const Item& item) { return item.box->end[d] <= edges[i]; });
    for (; next != items.end() && next->box->begin[d] == edges[i]; ++next) active.push_back(*next);
    sweep(active, d + 1, slab, out);
  }
}

}  // namespace

Point3 plus(const Point3& a, const Point3& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }

Point3 minus(const Point3& a, const Point3& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }

Box3 shifted(const Box3& box, const Point3& by) { return {plus(box.begin, by), plus(box.end, by)}; }

Box3 grown(const Box3& box, const Point3& before, const Point3& after) {
  return box.empty() ? box : Box3{minus(box.begin, before), plus(box.end, after)};
}

std::vector<Box3> difference(std::span<const Box3> from, std::span<const Box3> without) {
  // A stencil names the same boxes step after step.
  if (from.empty() || std::ranges::equal(from, without)) return {};
  Box3 hull = from.front();
  std::vector<Item> items;
  for (const Box3& box : from) {
    items.push_back({&box, true});
    for (std::size_t d = 0; d < 3; ++d) {
      hull.begin[d] = std::min(hull.begin[d], box.begin[d]);
      hull.end[d] = std::max(hull.end[d], box.end[d]);
    }
  }
  for (const Box3& box : without) {
    if (!intersection(box, hull).empty()) items.push_back({&box, false});
  }
  std::erase_if(items, [](const Item& item) { return item.box->empty(); });
  std::vector<Box3> out;
  sweep(std::move(items), 0, {}, out);
  return out;
}

Box3 hull(Box3 a, const Box3& b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    a.begin[axis] = std::min(a.begin[axis], b.begin[axis]);
    a.end[axis] = std::max(a.end[axis], b.end[axis]);
  }
  return a;
}

Index ordinal_in(const Box3& box, const Point3& point) {
  const Point3 within = minus(point, box.begin);
  return (within[0] * box.extent(1) + within[1]) * box.extent(2) + within[2];
}

std::string describe(const Point3& point, std::size_t dimensions) {
  return fmt::format("[{}]", fmt::join(std::span(point.at).last(dimensions), ", "));
}

std::string describe(const Box3& box, std::size_t dimensions) {
  std::vector<std::string> ranges;
  for (std::size_t d = 3 - dimensions; d < 3; ++d) {
    ranges.push_back(fmt::format("{}:{}", box.begin[d], box.end[d]));
  }
  return fmt::format("[{}]", fmt::join(ranges, ", "));
}

}  // namespace polder
