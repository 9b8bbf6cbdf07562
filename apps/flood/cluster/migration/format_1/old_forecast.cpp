#include "cluster/migration/format_1/old_forecast.hpp"

#include <cstring>

#include "cluster/migration/format_1/old_batch.hpp"

namespace flood::migration::format_1 {
namespace {

constexpr Index kDefaultExchangeEvery = 500;
constexpr Index kPhasesOfFrame = 4;
constexpr Index kMostChunkCells = 2 << 20;
constexpr Index kWaterPlanes = 3;
constexpr Index kPeakPlanes = 2;

// Of one worker in one superstep, which bounds what a log must hold.
constexpr Index kBandCells = 1 << 20;

// The save has these as bytes.
static_assert(sizeof(OldClock) == 48 && sizeof(OldAccount) == 80 && sizeof(GaugeEntry) == 16);

polder::ArrayOptions closed() { return {.access = polder::Access::kClosed}; }

Window with_halo(const Window& block) {
  if (block.empty()) return {};
  return {block.top - 2, block.left - 2, block.bottom + 1, block.right + 1};
}

polder::Layout<1> tiles_of(const std::vector<Index>& lengths) {
  polder::Layout<1> layout;
  for (const Index length : lengths) {
    layout.cuts[0].push_back(layout.bounds.end[0]);
    layout.bounds.end[0] += length;
  }
  layout.cuts[0].erase(layout.cuts[0].begin());
  return layout;
}

// Each worker's window is a tile, one below the other, with the rows of its planes interleaved.
polder::Array<float, 2> inherit_sheets(polder::Job& job, const char* name, Index planes,
                                       const std::function<Window(int rank)>& window_of) {
  const auto layout_of = [&](int pod) {
    polder::Layout<2> layout;
    for (int worker = 0; worker < job.pod().size(); ++worker) {
      const Index lines = layout.bounds.end[0];
      if (worker > 0) layout.cuts[0].push_back(lines);
      const Window window = window_of(pod * job.pod().size() + worker);
      if (window.empty()) continue;
      layout.bounds = {{0, window.left}, {lines + planes * window.rows(), window.right}};
    }
    return layout;
  };
  return job.inherit(job.pod_array<float, 2>(name, layout_of, closed()));
}

Window band_of(const Window& window, Index band, Index bands) {
  return window.rows_between(window.top + window.rows() * band / bands,
                             window.top + window.rows() * (band + 1) / bands);
}

std::vector<Plane<float>> new_planes(const Fields& fields, const Slice& own, bool has_peaks) {
  const Water water = fields.next_water(own);
  if (!has_peaks) return {water.depth, water.east, water.south};
  const Peaks peaks = fields.peaks(own);
  return {water.depth, water.east, water.south, peaks.greatest_depth, peaks.arrival_time};
}

// The cells' rows in each plane, in the order in which they travel.
std::vector<std::span<std::byte>> rows_of(std::span<const Plane<float>> planes,
                                          const Window& cells) {
  std::vector<std::span<std::byte>> rows;
  for (const Plane<float>& plane : planes) {
    for (Index row = cells.top; row < cells.bottom; ++row) {
      rows.push_back(std::as_writable_bytes(std::span(plane.at(row, cells.left), cells.columns())));
    }
  }
  return rows;
}

}  // namespace

std::vector<Strip> inherit_strips(polder::Job& job, const Problem& problem) {
  std::vector<Strip> strips;
  // For each pod, its own cells and its extent, and then the rows in each of its strips.
  const std::vector<Index> plan = job.get(job.inherit(job.list<Index>("plan")));
  Window grid;
  for (auto next = plan.begin(); next != plan.end();) {
    const Window owned{*next++, *next++, *next++, *next++};
    const Window extent{*next++, *next++, *next++, *next++};
    grid = {0, 0, std::max(grid.bottom, owned.bottom), std::max(grid.right, owned.right)};
    for (Index top = extent.top, worker = 0; worker < job.pod().size(); ++worker, top += *next++) {
      const Window block = extent.rows_between(top, top + *next);
      strips.push_back({block, block & owned});
    }
  }
  if (grid != problem.grid())
    throw InputError("the terrain is not the one that the save was made on");
  return strips;
}

OldForecast::OldForecast(polder::Job& job, const polder::Job::Predecessor& old,
                         const Problem& problem, std::optional<Index> exchange_every,
                         bool keeps_results)
    : job_(job), problem_(problem), strips_(inherit_strips(job, problem)) {
  water_ = inherit_sheets(job, "water", kWaterPlanes,
                          [&](int rank) { return with_halo(strips_[rank].block); });
  const auto stores = [&](int pod) {
    std::vector<Index> sizes;
    for (const Strip& strip :
         std::span(strips_).subspan(pod * job.pod().size(), job.pod().size())) {
      sizes.push_back(batch_store_size(strip.block));
    }
    return tiles_of(sizes);
  };
  batch_seams_ = job.inherit(job.pod_array<float, 1>("batch seams", stores, closed()));
  if (keeps_results) inherit_records(job);
  find_moment(job, old, exchange_every.value_or(kDefaultExchangeEvery));
}

void OldForecast::inherit_records(polder::Job& job) {
  peaks_ = inherit_sheets(job, "peaks", kPeakPlanes, [&](int rank) { return strips_[rank].owned; });
  const std::vector<Index> reports(job.ranks(), static_cast<Index>(report_count(problem_)));
  accounts_ = job.inherit(job.array<OldAccount>("accounts", tiles_of(reports), closed()));
  gauge_entries_ = job.inherit(job.list<GaugeEntry>("gauge entries"));
}

// An epoch opened up to three loops: to find the deepest water, for its steps, and to write a
// frame. A job save can be from within the first two only if the job is its only pod.
void OldForecast::find_moment(polder::Job& job, const polder::Job::Predecessor& old,
                              Index exchange_every) {
  clock_ = job.get(job.inherit(job.state<OldClock>("clock")));
  const float deepest = job.get(job.inherit(job.state<float>("deepest")));
  if (clock_.steps == 0)
    clock_ = {.longest_step = problem_.time_step.value_or(0), .deepest = deepest};
  if (old.loops.size() < 2) return;

  const Index finished = old.loops[1].finished;
  const bool measures = !problem_.time_step && clock_.starts_period();
  const Index loop = job.levels() > 1 ? 2 : old.loops[0].inner_loops - (measures ? 1 : 0);
  epoch_ = clock_.epoch(problem_, exchange_every);
  taken_ = std::array{Index{0}, finished, std::ssize(epoch_)}.at(loop);
  for (Index step = 0; step < taken_; ++step) clock_.next(problem_);
  owes_frame_ = taken_ == std::ssize(epoch_) && ends_frame(problem_, epoch_.back()) &&
                (loop < 2 || finished < kPhasesOfFrame);
}

polder::Point<2> frame_chunk_of(std::span<const Strip> strips) {
  const auto size_of = [](const Strip& strip) { return strip.owned.size(); };
  const Window largest = std::ranges::max(strips, {}, size_of).owned;
  polder::Point<2> chunk{largest.rows(), largest.columns()};
  while (chunk[0] * chunk[1] > kMostChunkCells) {
    Index& longest = *std::ranges::max_element(chunk.at);
    longest = (longest + 1) / 2;
  }
  return chunk;
}

// This worker's water, and then its peaks. Nothing if it owned no cell.
std::vector<Plane<float>> OldForecast::planes(const polder::Step& step, bool to_change) const {
  const Strip& strip = strips_[step.rank()];
  std::vector<Plane<float>> planes;
  if (strip.owned.empty()) return planes;
  const auto add = [&](polder::Array<float, 2> sheets, Index count, const Window& window) {
    const auto view = step.update(sheets, to_change ? step.tile(sheets) : polder::Box<2>{});
    const auto stride = static_cast<Index>(count * view.row_bytes() / sizeof(float));
    for (Index plane = 0; plane < count; ++plane) {
      planes.push_back({view.row(view.tile().begin[0] + plane), window, stride});
    }
  };
  add(water_, kWaterPlanes, with_halo(strip.block));
  if (peaks_) add(*peaks_, kPeakPlanes, strip.owned);
  return planes;
}

OldForecast::Handed OldForecast::give(const Heirs& heirs) {
  polder::Job& job = job_;
  const Fields& fields = heirs.fields;
  const std::vector<Window> boxes = fields.gather_boxes(job);
  for (const polder::Step& step : job.once()) {
    if (heirs.recorder) hand_over_records(step, *heirs.recorder);
    if (job.levels() > 1 || strips_[step.rank()].owned.empty()) continue;
    const std::vector<Plane<float>> own = planes(step, true);
    close_batch(problem_, strips_[step.rank()].block, epoch_, taken_, step.read(batch_seams_).row(),
                {own[0], own[1], own[2]});
  }
  Index bands = 1;
  for (const Strip& strip : strips_) {
    bands = std::max(bands, static_cast<Index>(strip.owned.size()) / kBandCells + 1);
  }
  for (const polder::Step& step : job.supersteps(bands)) {
    send_band(step, fields, boxes, step.number(), bands);
  }
  for (const polder::Step& step : job.once()) {
    step.discard(water_);
    step.discard(batch_seams_);
    if (peaks_) step.discard(*peaks_);
  }
  return {clock_.moment(), owes_frame_};
}

void OldForecast::send_band(const polder::Step& step, const Fields& fields,
                            std::span<const Window> boxes, Index band, Index bands) const {
  const auto cells = [&](int from, int to) {
    return band_of(strips_[from].owned, band, bands) & boxes[to];
  };
  const int self = step.rank();
  const std::vector<Plane<float>> old_planes = planes(step, false);
  std::vector<polder::core::Packet> packets;
  std::vector<int> sources;
  for (int other = 0; other < step.ranks(); ++other) {
    if (other == self) continue;
    if (!cells(other, self).empty()) sources.push_back(other);
    if (cells(self, other).empty()) continue;
    const auto rows = rows_of(old_planes, cells(self, other));
    packets.push_back({other, {rows.begin(), rows.end()}});
  }
  polder::core::Worker& worker = step.untyped();
  const std::vector<Plane<float>> own =
      new_planes(fields, fields.stencil().own(step), peaks_.has_value());
  for (std::size_t plane = 0; plane < own.size(); ++plane) {
    for_each_cell(cells(self, self), [&](Index row, Index column) {
      *own[plane].at(row, column) = *old_planes[plane].at(row, column);
    });
  }
  worker.begin_swap(step.step_id(), packets, sources);
  for (const polder::core::Packet& packet : worker.end_swap(step.step_id())) {
    auto part = packet.parts.begin();
    for (const std::span<std::byte> row : rows_of(own, cells(packet.rank, self))) {
      std::memcpy(row.data(), part++->data(), row.size());
    }
  }
}

void OldForecast::hand_over_records(const polder::Step& step, Recorder& recorder) const {
  Ledger ledger;
  // Levels count from a datum, which need not be the same now.
  std::map<std::uint32_t, float> beds;
  for (const GaugeEntry& entry : step.get(gauge_entries_)) {
    const Gauge& gauge = problem_.gauges.at(entry.gauge);
    const auto [bed, is_new] = beds.try_emplace(entry.gauge);
    if (is_new) {
      read_bed(problem_,
               {&bed->second, {gauge.row, gauge.column, gauge.row + 1, gauge.column + 1}});
    }
    const float depth = entry.reading.depth;
    ledger.add_gauge(entry.report, entry.gauge, {depth, bed->second + depth});
  }
  std::size_t report = 0;
  for (const OldAccount& old : std::span(step.read(accounts_).row(), report_count(problem_))) {
    ledger.add_stored(report, old.stored);
    ledger.add_moved(report++, {old.inflow, old.rain, old.level, old.outflow});
  }
  recorder.adopt(step, ledger);
  step.set(gauge_entries_, {});
}

}  // namespace flood::migration::format_1
