#include "core/updates.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <utility>

#include "core/air.hpp"
#include "core/rain_map.hpp"

namespace flood {
namespace {

std::vector<Series*> series_of(Problem& problem) {
  std::vector<Series*> all;
  for (Inflow& inflow : problem.inflows) all.push_back(&inflow.discharge);
  for (Rain& rain : problem.rains) all.push_back(&rain.rate);
  for (Level& level : problem.levels) {
    for (LevelPoint& point : level.points) all.push_back(&point.level);
  }
  for (Levee& levee : problem.levees) {
    if (levee.gate) all.push_back(&*levee.gate);
  }
  for (Pipe& pipe : problem.pipes) {
    if (auto* pump = std::get_if<Pump>(&pipe.kind)) all.push_back(&pump->discharge);
  }
  for_each_value(problem.air, [&](AirValue& value) { all.push_back(&value.series); });
  return all;
}

// Keeps a linear series as it is until just before a row that is about to be put. Its last kept
// row, however old, would otherwise be joined to that one.
void pin_before(Series& series, double time, double value) {
  constexpr double kSecondsToChange = 1;
  const double pinned = time - kSecondsToChange;
  const auto next = std::ranges::lower_bound(series.times, pinned);
  if (series.between == Series::Between::kHeld || next == series.times.begin() ||
      next == series.times.end() || *next < time || series.at(time) == value)
    return;
  series.put(pinned, series.at(pinned));
}

// The first row that must be put into `old` to make `now` of it, if any.
std::optional<std::size_t> first_change(const Series& old, const Series& now) {
  std::size_t same = 0;
  while (same < std::min(old.times.size(), now.times.size()) &&
         old.times[same] == now.times[same] && old.values[same] == now.values[same]) {
    ++same;
  }
  if (same == old.times.size() && same == now.times.size()) return std::nullopt;
  return same == 0 ? 0 : same - 1;
}

// The duration comes last.
std::vector<std::vector<std::size_t>> by_file(std::span<const Feed> feeds) {
  std::vector<std::vector<std::size_t>> groups;
  std::map<std::string_view, std::size_t> places;
  for (std::size_t feed = feeds.size(); feed-- > 0;) {
    const auto [place, is_new] = places.try_emplace(feeds[feed].live_file, groups.size());
    (is_new || place->first.empty() ? groups.emplace_back() : groups[place->second])
        .push_back(feed);
  }
  return groups;
}

bool agree(const Series& one, const Series& other, double from, double until) {
  const auto agree_near = [&](double time) {
    const double within = std::clamp(time, from, std::nextafter(until, from));
    return one.at(within) == other.at(within);
  };
  return std::ranges::all_of(one.times, agree_near) && std::ranges::all_of(other.times, agree_near);
}

}  // namespace

Updates::Updates(Problem problem)
    : problem_(std::move(problem)),
      fixed_grids_(problem_.rain_grids),
      read_until_(problem_.duration),
      in_force_(problem_.feeds.size()),
      refusals_(problem_.feeds.size()) {
  for (const Series* series : series_of(problem_)) {
    if (series->feed) in_force_[*series->feed].between = series->between;
  }
}

// The feed's rows in force, with those of its file put in.
Series Updates::offer_of(std::size_t feed, double now, double duration) const {
  const Series offer = problem_.feeds[feed].read(now, duration);
  if (offer.times.empty()) return in_force_[feed];
  if (feed == kDurationFeed && offer.values[0] < duration && offer.values[0] <= now)
    throw InputError(fmt::format("the run is already past {:.12g} s", offer.values[0]));
  Series series = in_force_[feed];
  if (offer.times[0] > now) pin_before(series, offer.times[0], offer.values[0]);
  for (std::size_t row = 0; row < offer.times.size(); ++row) {
    series.put(offer.times[row], offer.values[row]);
  }
  return series;
}

// By feed. This and the next two are as it will be once `more` rows have been taken.
Updates::Versions Updates::versions_with(std::span<const FeedRow> more) const {
  Versions versions;
  for (const std::span<const FeedRow> rows : {std::span(taken_), more}) {
    for (const FeedRow& row : rows) {
      if (problem_.feeds[row.feed].has_versions()) versions[row.feed].push_back(row.value);
    }
  }
  return versions;
}

AirPlan Updates::live_air(std::span<const FeedRow> more, double duration) const {
  const auto versions = versions_with(more);
  AirPlan air = problem_.air;
  for_each_value(air, [&](AirValue& value) {
    const std::optional<std::size_t> feed = value.series.feed;
    if (feed && versions.contains(*feed))
      value.grids = problem_.feeds[*feed].air_grids(versions.at(*feed), duration);
  });
  return air;
}

std::vector<RainGrid> Updates::rain_grids(std::span<const FeedRow> more, double duration) const {
  std::vector<RainGrid> grids = fixed_grids_;
  for (RainGrid& grid : grids) {
    if (grid.read_until && duration != read_until_) grid = grid.read_until(duration);
  }
  for (const auto& [feed, numbers] : versions_with(more)) {
    if (!problem_.feeds[feed].grids) continue;
    std::ranges::move(problem_.feeds[feed].grids(numbers, duration), std::back_inserter(grids));
  }
  return grids;
}

void Updates::check_duration(double duration, double now, std::span<const Series> series) const {
  // That step was cut short, and has a frame.
  if (problem_.time_step && now >= problem_.duration && !taken_.empty())
    throw InputError("the run has taken its last step");
  for (std::size_t feed = 0; feed < series.size(); ++feed) {
    const std::vector<double>& times = series[feed].times;
    if (!problem_.feeds[feed].is_live || times.empty() || times.back() >= duration) continue;
    throw InputError(fmt::format("{} ends at {:.12g} s. Add a row for {:.12g} s.",
                                 problem_.feeds[feed].name, times.back(), duration));
  }
}

// A gap in the added time would otherwise end the run once it is too late to shorten it again.
void Updates::check_grids(std::span<const FeedRow> more, double duration) {
  const std::pair asked(duration, versions_with(more));
  if (asked == refused_grids_.first) throw InputError(refused_grids_.second);
  try {
    const AirPlan air = live_air(more, duration);
    std::vector<RainGrid> rains = rain_grids(more, duration);
    if (duration <= problem_.duration) return;
    for_each_value(air, [&](const AirValue& value) {
      if (value.grids) check_air_grids(*value.grids, problem_.grid(), problem_.duration, duration);
    });
    for (RainGrid& rain : rains) {
      for (double& time : rain.times) time = std::max(time, problem_.duration);
      check_wide_rain_grid(rain, problem_.grid());
    }
  } catch (const InputError& error) {
    refused_grids_ = {asked, error.what()};
    throw;
  }
}

// The new offers of feeds that share a file, all from one version of it, or else none.
std::map<std::size_t, Series> Updates::offers_of(std::span<const std::size_t> feeds, double now,
                                                 double duration) const {
  const auto read_all = [&] {
    std::map<std::size_t, Series> offers;
    std::optional<std::string> refusal;
    // Each must see every look, to date a folder's versions as the others do.
    for (const std::size_t feed : feeds) {
      try {
        offers[feed] = offer_of(feed, now, duration);
      } catch (const InputError& error) {
        refusal = refusal.value_or(error.what());
      }
    }
    if (refusal) throw InputError(*refusal);
    return offers;
  };
  const auto is_old = [&](const auto& offer) {
    return !first_change(in_force_[offer.first], offer.second);
  };
  std::map<std::size_t, Series> offers = read_all();
  if (std::ranges::all_of(offers, is_old)) return {};
  for (const auto& [feed, again] : read_all()) {
    const Feed& one = problem_.feeds[feed];
    if (first_change(offers[feed], again) ||
        (one.has_versions() && again.values != offers[feeds[0]].values))
      throw InputError(one.name + ": it is being written");
    if (one.air_grids) live_air(std::array{FeedRow{now, feed, 0, again.values[0]}}, duration);
  }
  std::erase_if(offers, is_old);
  return offers;
}

Updates::News Updates::look(double now) {
  News news;
  std::vector<Series> series = in_force_;
  double duration = problem_.duration;
  std::vector<std::vector<std::size_t>> groups = by_file(problem_.feeds);
  // A longer duration needs series that reach it, and shorter series a duration that they reach.
  if (read_until_ < duration) std::ranges::reverse(groups);
  for (const std::vector<std::size_t>& feeds : groups) {
    try {
      for (auto& [feed, offer] : offers_of(feeds, now, duration)) {
        if (feed == kDurationFeed) {
          check_duration(offer.values[0], now, series);
          check_grids(news.rows, offer.values[0]);
          duration = offer.values[0];
        }
        for (std::size_t row = first_change(series[feed], offer).value_or(0);
             row < offer.times.size(); ++row) {
          news.rows.push_back({now, feed, offer.times[row], offer.values[row]});
        }
        series[feed] = std::move(offer);
      }
      refusals_[feeds[0]].clear();
    } catch (const InputError& error) {
      if (taken_.empty()) throw;
      if (std::exchange(refusals_[feeds[0]], error.what()) == error.what()) continue;
      news.refusals.push_back(fmt::format("at {:.1f} s, kept the old {}: {}", now,
                                          problem_.feeds[feeds[0]].name, error.what()));
    }
  }
  std::ranges::stable_sort(news.rows, std::greater(), &FeedRow::feed);
  return news;
}

// At a report if one is near, since a hot start from there has the bits of an unbroken run.
Updates::News Updates::end_soon(double now) const {
  constexpr double kUsualWaveSpeed = 10;  // m/s
  constexpr double kMostStepsToAReport = 256;
  const double step = problem_.time_step.value_or(problem_.cell_size / kUsualWaveSpeed);
  const auto next_multiple = [&](double of) { return std::ceil((now + step / 2) / of) * of; };
  const double report = problem_.gauge_every > 0 ? next_multiple(problem_.gauge_every) : 0;
  const bool is_near = report > now && report < now + kMostStepsToAReport * step;
  const double end = is_near ? report : next_multiple(std::min(1.0, kMostStepsToAReport * step));
  if (end >= problem_.duration) return {};
  return {.rows = {{now, kDurationFeed, 0, end}}};
}

void Updates::drop_withdrawn(std::vector<FeedRow>& rows, double now) const {
  const bool is_start = taken_.empty();
  const double first_look = rows[taken_.size()].taken_at;
  std::map<std::uint64_t, Series> updated;
  for (const FeedRow& row : std::span(rows).subspan(taken_.size())) {
    if (row.feed >= in_force_.size() || !problem_.feeds[row.feed].is_editable) continue;
    updated.try_emplace(row.feed, in_force_[row.feed]).first->second.put(row.time, row.value);
  }
  // The first rows of live series may not reach a longer duration, so a later look takes that.
  const auto first_duration = std::ranges::find(rows, kDurationFeed, &FeedRow::feed);
  if (is_start && first_duration != rows.end() && problem_.duration > first_duration->value)
    updated.erase(kDurationFeed);
  for (const auto& [feed, series] : updated) {
    Series offer;
    try {
      offer = offer_of(feed, now, problem_.duration);
    } catch (const InputError&) {  // which the next look reports
      continue;
    }
    if (!first_change(series, offer)) continue;
    const auto is_its = [feed = feed](const FeedRow& row) { return row.feed == feed; };
    rows.erase(std::remove_if(rows.begin() + std::ssize(taken_), rows.end(), is_its), rows.end());
    std::vector<FeedRow> first_rows;
    for (std::size_t row = 0; is_start && row < offer.times.size(); ++row) {
      first_rows.push_back({first_look, feed, offer.times[row], offer.values[row]});
    }
    // In the order of a look.
    const auto comes_later = [&, feed = feed](const FeedRow& row) {
      return row.taken_at != first_look || row.feed < feed;
    };
    rows.insert(std::ranges::find_if(rows, comes_later), first_rows.begin(), first_rows.end());
  }
}

bool Updates::catch_up(std::span<const FeedRow> rows) {
  if (std::ranges::equal(rows, taken_)) return false;

  for (Series& series : in_force_) series = {.between = series.between};
  for (const FeedRow& row : rows) in_force_[row.feed].put(row.time, row.value);
  taken_.assign(rows.begin(), rows.end());
  problem_.duration = in_force_[kDurationFeed].values[0];
  problem_.air = live_air({}, problem_.duration);
  problem_.rain_grids = rain_grids({}, problem_.duration);
  for (Series* series : series_of(problem_)) {
    if (!series->feed) continue;
    Series rows_for_model = problem_.feeds[*series->feed].for_model(in_force_[*series->feed]);
    series->times = std::move(rows_for_model.times);
    series->values = std::move(rows_for_model.values);
  }
  return true;
}

std::vector<FeedRow> Updates::without_replaced(std::span<const FeedRow> rows) const {
  std::vector<double> replaced_from(in_force_.size(), std::numeric_limits<double>::infinity());
  std::vector<FeedRow> kept;
  for (std::size_t at = rows.size(); at-- > 0;) {
    const FeedRow& row = rows[at];
    // A row at time 0 may number a version of grids. A worker with no cells cannot tell.
    if (row.time >= replaced_from[row.feed] && row.time != 0) continue;
    replaced_from[row.feed] = std::min(replaced_from[row.feed], row.time);
    kept.push_back(row);
  }
  std::ranges::reverse(kept);
  return kept;
}

std::vector<std::string> Updates::describe(std::span<const FeedRow> rows) const {
  std::vector<std::string> lines;
  std::map<std::uint64_t, Series> updated;
  for (const FeedRow& row : rows) {
    updated.try_emplace(row.feed, in_force_[row.feed]).first->second.put(row.time, row.value);
  }
  const double duration =
      updated.contains(kDurationFeed) ? updated[kDurationFeed].values[0] : problem_.duration;
  for (const auto& [feed, series] : updated) {
    const double now = rows.front().taken_at;
    std::string line = fmt::format("at {:.1f} s, took the new {}", now, problem_.feeds[feed].name);
    if (feed == kDurationFeed) {
      line += fmt::format(" of {:.12g} s", series.values[0]);
    } else if (agree(in_force_[feed], series, now, duration)) {
      line += ", but it changes nothing from now to the end";
    }
    lines.push_back(line);
  }
  return lines;
}

void tell(const std::vector<std::string>& lines) {
  for (const std::string& line : lines) fmt::print(stderr, "{}\n", line);
}

}  // namespace flood
