#include "input/feed_reader.hpp"

#include <fstream>
#include <limits>
#include <polder/input.hpp>
#include <utility>

#include "input/named_files.hpp"
#include "input/refuse.hpp"
#include "input/terrain.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr double kEnd = std::numeric_limits<double>::infinity();

Series checked(Series series, const Quantity& quantity, const std::string& place) {
  const auto [least, peak] = std::ranges::minmax(series.values);
  if (quantity.subject == Subject::kLevel) {
    for (const double level : series.values) check_level(level, place);
  } else if (!quantity.can_be(least) || !quantity.can_be(peak)) {
    refuse(place, "{}", quantity.objection_to(quantity.can_be(least) ? peak : least));
  } else if (&quantity == &kRainRate && peak > 0 &&
             (peak < kLightestRain || peak > kHeaviestRain)) {
    refuse(place,
           "rain that peaks at {} mm/h looks like another unit. Give it in mm/h, with a peak from "
           "{} to {}.",
           peak, kLightestRain, kHeaviestRain);
  }
  return series;
}

// A feed gives its rows so, and the record of a run has them so.
Series adjusted(Series series, const Adjustment& adjustment, const Quantity& quantity,
                const std::string& place) {
  if (adjustment.changes_nothing()) return series;
  for (double& value : series.values) {
    value = quantity.least < 0 ? adjustment(value) : adjustment.from_zero(value);
    if (!quantity.can_be(value) || (quantity.subject == Subject::kLevel && !is_height(value)) ||
        (&quantity == &kRainRate && value > kHeaviestRain))
      refuse(place, "with its factor and offset, the {} would reach {:.6g} {}. Make them smaller.",
             quantity.name, value, quantity.measure.unit);
  }
  return series;
}

// A file that another program may be writing. It is no input of the job, which would hold on to its
// first version: the run observes it.
class LiveSeries {
 public:
  LiveSeries(SeriesFile file, const Quantity& quantity, double start_time)
      : file_(std::move(file)), quantity_(quantity), start_time_(start_time) {}

  Series operator()(double now, double duration) {
    const Version version = look(duration);
    if (version != version_) {
      last_ = read(now, duration);
      if (look(duration) != version) last_ = InputError(file_.path + ": it is being written");
      version_ = version;
    }
    if (const auto* error = std::get_if<InputError>(&last_)) throw *error;
    return std::get<Series>(last_);
  }

 private:
  using Version = std::tuple<fs::file_time_type, std::uintmax_t, double>;

  Version look(double duration) const {
    std::error_code error;
    const std::uintmax_t size = fs::file_size(file_.path, error);
    if (error) refuse(file_.path, "{}", error.message());
    return {fs::last_write_time(file_.path, error), size, duration};
  }

  // Half of a file either ends too early, or within a line.
  std::variant<Series, InputError> read(double now, double duration) const try {
    const double latest_start = now > start_time_ ? std::numeric_limits<double>::max() : now;
    Series series = read_series(file_, quantity_, duration, latest_start);
    if (const int last = std::ifstream(file_.path).seekg(-1, std::ios::end).get();
        last != '\n' && last != '\r') {
      refuse(file_.path, "its last line has no end, as if it were half written. Add a line break.");
    }
    if (series.times.back() < duration) {
      refuse(file_.path,
             "it ends at {:.12g} s, as if it were half written. A live series needs a row at or "
             "after the end of the run, at {:.12g} s.",
             series.times.back(), duration);
    }
    return checked(std::move(series), quantity_, file_.path);
  } catch (const InputError& error) {
    return error;
  }

  SeriesFile file_;
  const Quantity& quantity_;
  double start_time_;
  std::optional<Version> version_;
  std::variant<Series, InputError> last_;
};

// A run that has refused a shorter duration needs more of the file than the scenario has asked for.
std::function<Series(double, double)> fixed_series(const Series& series,
                                                   const std::function<void(double until)>& read,
                                                   double until) {
  return [read, until, series, refusal = std::pair(0.0, std::string())](double,
                                                                        double duration) mutable {
    if (duration > until && duration != refusal.first) {
      try {
        read(duration);
        until = duration;
      } catch (const InputError& error) {
        refusal = {duration, error.what()};
      }
    }
    if (duration > until) throw InputError(refusal.second);
    return series;
  };
}

std::function<Series(double, double)> replay_of(ForcingRecord::Taken taken) {
  return [taken = std::move(taken), newest = -1.0, rows = Series()](double now, double) mutable {
    const double due = std::prev(taken.updates.upper_bound(now))->first;
    if (std::exchange(newest, due) != due) rows = taken.by(due);
    return rows;
  };
}

std::string one_name_for(const fs::path& path) {
  return (fs::absolute(path) / "").lexically_normal();
}

}  // namespace

void check_level(double level, const std::string& place) {
  if (!is_height(level) || level == -999) refuse(place, "{} is not a water level in metres", level);
}

FeedReader::FeedReader(const Section& top, Problem& problem, double datum, const fs::path& record,
                       Statements& statements)
    : top_(top), problem_(problem), datum_(datum), record_(record), statements_(statements) {
  if (!record.empty()) {
    polder::declare_input(record);
    recorded_ = std::make_unique<ForcingRecord>(record);
  }
  add_duration();
}

// A repeat that ends when the run did takes any lengthening at the same time.
void FeedReader::add_duration() {
  Feed feed{
      .name = "duration",
      .read = [duration = problem_.duration](double, double) { return Series::constant(duration); },
      .source = "duration"};
  if (recorded_ && recorded(feed).by(kEnd).values[0] == problem_.duration)
    feed.read = replay_of(recorded(feed));
  if (recorded_) is_longer_ = problem_.duration > recorded(feed).by(kEnd).values[0];
  add(std::move(feed));
}

Series FeedReader::series(const Section& section, const Quantity& quantity,
                          const Adjustment& adjustment) {
  const auto adjust = [adjustment, &quantity, place = section.place()](Series series) {
    return adjusted(std::move(series), adjustment, quantity, place);
  };
  const std::string_view key = quantity.key;
  Feed feed{.per_unit = &quantity == &kRainRate ? kRateInMetresPerSecond : 1,
            .datum = quantity.subject == Subject::kLevel ? datum_ : 0};
  if (!section.names_file(key)) {
    return feed.for_model(
        adjust(checked(Series::constant(section.number(key)), quantity, section.place(key))));
  }
  const SeriesFile file = series_file(section, quantity, top_, !record_.empty());
  if (is_live_.try_emplace(fs::path(file.path).lexically_normal(), file.is_live).first->second !=
      file.is_live) {
    refuse(section.place(key), "{} must be live wherever it is named, or nowhere", file.as_written);
  }
  statements_.add(file, quantity, top_.has("time_zone") ? top_.text("time_zone") : "",
                  problem_.start_time);
  feed.name = file.as_written;
  feed.source = source_of(key, file.statements);
  feed.factor = adjustment.factor;
  feed.offset = adjustment.offset;
  Series series{{0}, {0}, quantity.between};
  if (recorded_) {
    replay_series(feed, quantity, section.place());
  } else if (file.is_live) {
    feed.live_file = one_name_for(file.path);
    feed.read = [adjust, live = LiveSeries(file, quantity, problem_.start_time)](
                    double now, double duration) mutable { return adjust(live(now, duration)); };
    feed.is_live = true;
  } else {
    const auto finish = [adjust, &quantity, place = section.place(key)](const Series& rows) {
      return adjust(checked(rows, quantity, place));
    };
    feed.read = fixed_series(
        finish(rows_of(file, quantity)),
        [=, &quantity, from = problem_.start_time](double until) {
          finish(read_series(file, quantity, until, from));
        },
        problem_.duration);
    series = feed.for_model(feed.read(problem_.start_time, problem_.duration));
  }
  series.feed = add(std::move(feed));
  return series;
}

// Many sections may name one file.
const Series& FeedReader::rows_of(const SeriesFile& file, const Quantity& quantity) {
  const Reading reading{file.path, quantity.name, file.statements};
  if (const auto known = rows_.find(reading); known != rows_.end()) return known->second;
  polder::declare_input(file.path);
  Series rows = read_series(file, quantity, problem_.duration, problem_.start_time);
  return rows_[reading] = std::move(rows);
}

const ForcingRecord::Taken& FeedReader::recorded(const Feed& feed) const {
  return recorded_->find(feed, problem_.feeds.size(), problem_.start_time);
}

void FeedReader::replay_series(Feed& feed, const Quantity& quantity,
                               const std::string& place) const {
  ForcingRecord::Taken taken = recorded(feed);
  const Series last = taken.by(kEnd);
  const bool has_stopped = quantity.between == Series::Between::kHeld && last.values.back() == 0;
  if (is_longer_ && last.times.back() < problem_.duration && !has_stopped) {
    refuse(record_.string(),
           "its {} ends at {:.12g} s. Shorten the duration, or leave out --repeat.", feed.name,
           last.times.back());
  }
  if (taken.source && (taken.factor != feed.factor || taken.offset != feed.offset)) {
    for (auto& [time, rows] : taken.updates) {
      for (double& value : rows.values) {
        if (taken.factor == 0 || (quantity.least >= 0 && taken.offset < 0 && value == 0)) {
          refuse(record_.string(),
                 "that run's factor and offset have wiped out values of {}, so no others can be "
                 "applied. Keep them, or leave out --repeat.",
                 feed.name);
        }
        value = (value - taken.offset) / taken.factor;
      }
      rows = adjusted(std::move(rows), {feed.factor, feed.offset}, quantity, place);
    }
  }
  feed.read = replay_of(std::move(taken));
}

std::size_t FeedReader::add_grids(Feed feed, const RasterFile& file) {
  feed.source = "grids";  // whose versions are those of the whole file, however it is read
  if (recorded_) {
    feed.read = replay_of(recorded(feed));
  } else {
    feed.live_file = one_name_for(file.path);
  }
  return add(std::move(feed));
}

void FeedReader::finish() const {
  if (recorded_) recorded_->check_count(problem_.feeds.size());
}

std::size_t FeedReader::add(Feed feed) {
  const std::size_t number = problem_.feeds.size();
  feed.is_editable = record_.empty() && !feed.is_live && !feed.has_versions();
  problem_.feeds.push_back(std::move(feed));
  return number;
}

}  // namespace flood
