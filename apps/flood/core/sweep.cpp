#include "core/sweep.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace flood {

Site::Site(const Problem& problem, const Window& block, const Window& owned)
    : problem(problem),
      block(block),
      owned(owned & block),
      ground(problem, with_halo(block)),
      forcing(problem, ground, block, owned & block),
      wet(with_halo(block), problem.dry_depth) {}

void Site::record_peaks(const Water& water, double time, Index row, Span span) const {
  const Span cells = span & span_of(owned, row);
  if (!peaks.greatest_depth.data || cells.empty()) return;
  kernel::record_peaks(water.depth.at(row, cells.left), cells.size(), problem.dry_depth,
                       static_cast<float>(time), peaks.greatest_depth.at(row, cells.left),
                       peaks.arrival_time.at(row, cells.left));
}

Sweep::Sweep(Site& site)
    : site_(site),
      step_(1, site.problem.cell_size, site.problem.dry_depth),
      lines_({0, with_halo(site.block).left, kLineRows, with_halo(site.block).right}, 4) {}

void Sweep::begin(const Water& water, Pass pass) {
  water_ = water;
  pass_ = std::move(pass);
  reach_ = with_halo(pass_.part);
  step_ = {pass_.tick.length, site_.problem.cell_size, site_.problem.dry_depth};
  stable_depth_ = stable_depth(site_.problem, pass_.tick.length);
  dose_ = site_.forcing.dose(pass_.tick);
  for (std::vector<Span>& spans : spans_) spans.clear();
}

void Sweep::visit(Index row) {
  const Index ahead = pass_.heading > 0 ? row + 2 : row - 1;
  const Index passed = row - pass_.heading;
  if (reach_.contains_row(ahead)) enter(ahead);
  if (pass_.region.window.grown(1, 1).contains_row(row)) step_row(row);
  if (reach_.contains_row(passed)) leave(passed);
}

void Sweep::enter(Index row) {
  for (const Seam& seam : pass_.seams) {
    if (seam.crosses(row)) move_seam(seam, row);
  }
  const Window& window = pass_.region.window;
  if (window.contains_row(row)) {
    site_.forcing.for_each_forced(
        dose_, row, [&](Span span) { site_.wet.mark(row, span & span_of(window, row)); });
  } else {
    // It may be a seam, or in the halo, which others write without telling the map.
    site_.wet.mark_if_wet(water_, row, span_of(window.grown(1, 1), row));
  }
}

void Sweep::leave(Index row) {
  for (const Seam& seam : pass_.seams | std::views::reverse) {
    if (seam.is_borrowed() && seam.crosses(row)) move_seam(seam, row);
  }
}

// In the rows that it steps, the sweep both reads and clears the map's bits. So there the map must
// learn of the old values as they come, and of the new ones as they return.
void Sweep::move_seam(const Seam& seam, Index row) {
  const std::array<Span, 2> moved = seam.move(water_, row, span_of(reach_, row));
  if (!seam.is_borrowed() || !pass_.region.window.contains_row(row)) return;
  for (const Span& span : moved) site_.wet.mark_if_wet(water_, row, span);
}

void Sweep::step_row(Index row) {
  const Index next = pass_.heading > 0 ? row + 1 : row;
  spans(next).clear();
  for (const Span& span : pass_.region.spans(next)) {
    site_.wet.find_near_water(next - 1, next + 2, span, spans(next));
  }
  if (compute_row_flows(row)) note_deepest(row);
  const Index passed = row - pass_.heading;
  for (const Span& span : spans(passed)) move_water(passed, span);
}

kernel::Surroundings Sweep::surroundings(Index row, Index column) const {
  const Ground& ground = site_.ground;
  return {
      .bed = ground.bed().at(row, column),
      .roughness = ground.is_uniform() ? nullptr : ground.roughness().at(row, column),
      .uniform_roughness = ground.uniform_roughness(),
      .ground_stride = ground.bed().stride,
      .depth = water_.depth.at(row, column),
      .east = water_.east.at(row, column),
      .south = water_.south.at(row, column),
      .water_stride = water_.depth.stride,
      .next_new_row = pass_.leads ? 2 * pass_.heading : 0,
  };
}

// Fills a line for this row's spans and, because the row below needs its south flows, for that
// row's too. Returns whether it may have met a cell whose depth is to be noted.
bool Sweep::compute_row_flows(Index row) {
  flow_spans_.clear();
  std::ranges::merge(spans(row), spans(row + 1), std::back_inserter(flow_spans_), {}, &Span::left,
                     &Span::left);
  if (flow_spans_.empty()) return false;
  // One more cell for the first one's west face, and then back to where vectors are aligned.
  const auto start_of = [&](const Span& span) { return site_.wet.start_of_chunk(span.left - 1); };
  bool too_deep = false;
  for (auto next = flow_spans_.begin(); next != flow_spans_.end();) {
    Span joined{start_of(*next), next->right};
    for (; next != flow_spans_.end() && start_of(*next) <= joined.right; ++next) {
      joined.right = std::max(joined.right, next->right);
    }
    too_deep |= kernel::compute_flows(step_, surroundings(row, joined.left), joined.size(),
                                      faces(row, joined.left), depth_to_note());
  }
  return too_deep;
}

kernel::RowFaces Sweep::faces(Index row, Index column) const {
  const auto at = [&](Index plane) { return lines_.plane(plane).at(line(row), column); };
  return {at(0), at(1), at(2), at(3)};
}

float Sweep::depth_to_note() const {
  return site_.problem.time_step ? stable_depth_ : site_.deepest;
}

void Sweep::note_deepest(Index row) {
  for (const Span& span : spans(row)) {
    const Span cells = span & span_of(site_.owned, row);
    for (Index column = cells.left; column < cells.right; ++column) {
      const float depth = *water_.depth.at(row, column);
      if (depth <= depth_to_note()) continue;
      if (site_.problem.time_step) refuse_unstable(site_.problem, pass_.tick, depth, row, column);
      site_.deepest = depth;
    }
  }
}

void Sweep::move_water(Index row, Span span) {
  const float shallowest =
      kernel::move_water(faces(row, span.left), faces(row - 1, span.left).moved_south, span.size(),
                         water_.depth.at(row, span.left), water_.east.at(row, span.left),
                         water_.south.at(row, span.left));
  site_.forcing.apply(dose_, water_.depth, row, span);
  site_.record_peaks(water_, pass_.tick.end(), row, span);

  if (shallowest >= step_.dry_depth) return site_.wet.mark(row, span);
  site_.wet.update(water_, row, span);
}

}  // namespace flood
