#include "input/time_axis.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

using Array = std::shared_ptr<GDALMDArray>;

constexpr std::string_view kSince = " since ";
// xarray may count in nanoseconds. A month or a year has no one length.
constexpr Measure kTimeSteps{"s", 1e-9, 1e6};

bool has_dates(const Array& variable) {
  return variable && variable->GetUnit().find(kSince) != std::string::npos;
}

// A weather model's dimension may count from when the model began, with the dates in a second
// variable. Hours that count from some other date must not be taken to count from the run's start.
Array find_times(const GDALGroup& group, const GDALDimension& dimension) {
  Array own = dimension.GetIndexingVariable();
  if (has_dates(own)) return own;
  const std::array<const char*, 2> also_scalars{"SHOW_ALL=YES", nullptr};
  for (const std::string& name : group.GetMDArrayNames(also_scalars.data())) {
    Array other = group.OpenMDArray(name);
    if (!has_dates(other)) continue;
    const auto& along = other->GetDimensions();
    if (along.size() == 1 && along[0]->GetName() == dimension.GetName()) return other;
    own = nullptr;
  }
  return own && unit_size(own->GetUnit(), kTimeSteps) ? own : nullptr;
}

Instant read_epoch(const GDALMDArray& variable, const std::string& text, const std::string& path) {
  std::string calendar = lower_case(attribute(variable, "calendar"));
  if (calendar.empty() || calendar == "gregorian") calendar = "standard";
  if (const auto seconds = epoch_of(text)) {
    const Instant epoch{std::chrono::milliseconds(std::llround(*seconds * 1000))};
    constexpr std::chrono::sys_days kFirstGregorianDay{std::chrono::year{1582} / 10 / 15};
    if (calendar == "proleptic_gregorian") return epoch;
    if (calendar == "standard" && epoch >= kFirstGregorianDay) return epoch;
  }
  refuse(path,
         R"(its times count from "{:.60}" in the calendar "{:.60}". Write them in the standard )"
         R"(calendar, with a unit such as "minutes since 2024-01-31 18:00:00".)",
         text, calendar);
}

// CF has no such attribute, so readers take the dates for UTC whatever it says.
void refuse_other_zone(const GDALIHasAttribute& owner, const std::string& epoch,
                       const std::string& path) {
  static const std::regex key("time_?zone|tz|utc_?offset", std::regex::icase);
  static const std::regex has_offset(R"(:[\d.]+ ?([-+]\d|Z|UTC)|\d [-+]\d)");
  static const std::regex universal(R"((Etc/)?(UTC|GMT|Z)?[-+0:. ]*)", std::regex::icase);
  if (std::regex_search(epoch.substr(0, 100).c_str(), has_offset)) return;
  for (const auto& one : owner.GetAttributes()) {
    if (!std::regex_match(one->GetName(), key)) continue;
    const std::string zone = attribute(owner, one->GetName().c_str()).substr(0, 60);
    if (std::regex_match(zone, universal)) continue;
    refuse(path,
           R"(its {} is "{}", but its times' unit has no offset, which means UTC. Give that its )"
           R"(offset, as in "minutes since 2024-01-31 18:00:00 +01:00", or "+00:00".)",
           one->GetName(), zone);
  }
}

class TimeUnit {
 public:
  TimeUnit(const GDALMDArray& variable, const std::string& path, std::optional<Instant> start)
      : path_(path) {
    const std::string& text = variable.GetUnit();
    const std::size_t since = text.find(kSince);
    const auto size = unit_size(text.substr(0, since), kTimeSteps);
    if (!size) refuse(path, "its times are in \"{:.60}\", which has no known length", text);
    seconds_ = *size;
    if (since == std::string::npos) return;
    if (!start) refuse_dates_without_start(path);
    const Instant epoch = read_epoch(variable, text.substr(since + kSince.size()), path);
    origin_ = std::chrono::duration<double>(epoch - *start).count();
  }

  // To the millisecond, since a fraction of a day is seldom exact.
  std::vector<double> read(const GDALMDArray& variable) const {
    std::vector<double> times = numbers_of(variable);
    for (double& time : times) time = std::round((time * seconds_ + origin_) * 1000) / 1000;
    if (times.empty() ||
        !std::ranges::all_of(times, [](double time) { return std::abs(time) < 1e11; })) {
      refuse(path_, "its times \"{}\" are missing, or are no dates", variable.GetName());
    }
    return times;
  }

 private:
  std::string path_;
  double seconds_ = 1;
  double origin_ = 0;
};

}  // namespace

TimeAxis read_time_axis(const LabelledArray& cube, const std::string& path,
                        std::optional<Instant> start) {
  TimeAxis axis;
  Array variable;
  for (const std::size_t other : cube.other_dimensions()) {
    const GDALDimension& dimension = *cube.array().GetDimensions()[other];
    const Array times = find_times(cube.group(), dimension);
    if (!times || (variable && dimension.GetSize() == 1)) continue;
    variable = times;
    axis.dimension = other;
  }
  if (!variable) {
    refuse(path,
           R"("{}" has no dimension with times. Give it one whose variable has a unit such as )"
           R"("minutes since 2024-01-31 18:00:00".)",
           cube.array().GetName());
  }
  if (has_dates(variable)) {
    refuse_other_zone(*variable, variable->GetUnit(), path);
    refuse_other_zone(cube.group(), variable->GetUnit(), path);
  }
  const TimeUnit unit(*variable, path, start);
  axis.times = unit.read(*variable);
  if (const auto fall = std::ranges::adjacent_find(axis.times, std::greater_equal());
      fall != axis.times.end()) {
    refuse(path, "times must rise, but {} follows {}", moment_text(fall[1], start),
           moment_text(fall[0], start));
  }

  // xarray drops the bounds from a selection of variables, and keeps the attribute.
  const std::string name = attribute(*variable, "bounds");
  const Array bounds = name.empty() ? nullptr : cube.group().OpenMDArray(name);
  static const std::regex over_time(R"((time|step)\w*: *(mean|sum)|avg|accum)");
  const std::string method =
      attribute(cube.array(), "cell_methods") + " " + attribute(cube.array(), "GRIB_stepType");
  axis.has_periods = !name.empty() || std::regex_search(method, over_time);
  if (!bounds) return axis;
  const std::vector<double> ends =
      (bounds->GetUnit().empty() ? unit : TimeUnit(*bounds, path, start)).read(*bounds);
  if (ends.size() != 2 * axis.times.size() || bounds->GetDimensions().back()->GetSize() != 2) {
    refuse(path, "its bounds \"{}\" must be a pair for each time", name);
  }
  for (std::size_t at = 0; at < ends.size(); at += 2)
    axis.bounds.push_back({ends[at], ends[at + 1]});
  if (std::ranges::all_of(axis.bounds, [](const auto& pair) { return pair[0] == pair[1]; })) {
    axis.bounds.clear();
    axis.has_periods = false;
  }
  return axis;
}

}  // namespace flood
