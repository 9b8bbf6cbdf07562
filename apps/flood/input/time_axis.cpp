#include "input/time_axis.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "input/member_axis.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

using Array = LabelledArray::Array;

constexpr std::string_view kSince = " since ";
// xarray may count in nanoseconds. A month or a year has no one length.
constexpr Measure kTimeSteps{"s", 1e-9, 1e6};

bool has_dates(const Array& variable) {
  return variable->GetUnit().find(kSince) != std::string::npos;
}

bool is_called(const Array& variable, const std::regex& names) {
  const std::string standard = attribute(*variable, "standard_name");
  return std::regex_match((standard.empty() ? variable->GetName() : standard).substr(0, 60), names);
}

// When a weather model began.
bool is_reference(const Array& variable) {
  static const std::regex names(
      R"((forecast_)?(ref(erence)?|init(ial(i[sz]ation)?)?|issue|base|run)_?(time|date)?\d?)",
      std::regex::icase);
  return has_dates(variable) && is_called(variable, names);
}

// How long after that a grid is valid.
bool is_lead(const Array& variable) {
  static const std::regex names(
      R"(forecast_?(period|time|hour|offset)\d?|step|lead(_?time)?|prediction_timedelta)",
      std::regex::icase);
  return !has_dates(variable) && is_called(variable, names) &&
         unit_size(variable->GetUnit(), kTimeSteps);
}

// Anything in the file that could be the date from which bare hours count.
std::string sign_of_date(const LabelledArray& cube, const Array& times, bool has_start) {
  static const std::regex date(
      R"(\d{4}[-/]\d\d?[-/]\d|\d[-/.]\d\d?[-/.]\d{4}|(19|20)\d\d[01]\d[0-3]\d|\d ?-?[a-z]{3,9}[ -]?(19|20)\d\d)",
      std::regex::icase);
  static const std::regex origin(
      R"((^|_)(init|epoch|since|cycle|(ref(erence)?|start|base|data)_?(time|date)|time_?(origin|ref)))",
      std::regex::icase);
  static const std::regex of_the_file(
      "history|creat|modif|version|^references$|licen|citation|conventions|^_|^[CN][DC][IO]$",
      std::regex::icase);
  if (lower_case(times->GetUnit()).find("since") != std::string::npos)
    return "the date in their unit";
  for (const Array& other : cube.variables()) {
    if (has_dates(other) || std::regex_search(other->GetName(), origin))
      return fmt::format("its variable \"{}\"", other->GetName());
  }
  if (!has_start) return "";
  std::vector owners = cube.describers();
  owners.push_back(times.get());
  for (const GDALIHasAttribute* owner : owners) {
    for (const auto& one : owner->GetAttributes()) {
      const std::string& name = one->GetName();
      const std::string text = attribute(*owner, name.c_str()).substr(0, 200);
      if (!std::regex_search(name, of_the_file) &&
          (std::regex_search(name, origin) || std::regex_search(text, date)))
        return fmt::format("its {}, \"{}\"", name, text);
    }
  }
  return is_lead(times) ? "when their forecast began" : "";
}

// The grids are valid at the sum of these. Either may have one value for all.
struct Times {
  Array variable;
  Array reference;  // or none
};

class TimeFinder {
 public:
  TimeFinder(const LabelledArray& cube, std::size_t dimension, const RasterFile& file)
      : cube_(cube),
        file_(file),
        own_(cube.coordinate(dimension)),
        along_(cube.variables_along(dimension)) {}

  Times find(bool has_start) const {
    if (!file_.time_unit.empty()) return {own_};
    const Array lead = one_that(is_lead);
    const Array reference = one_that(is_reference);
    if (const Array valid = valid_dates()) {
      const std::string ncl_lead = attribute(cube_.array(), "forecast_time");
      const bool has_one_lead = lead ? !is_along(lead) && numbers_of(*lead) != std::vector{0.0}
                                     : parse_number(ncl_lead).value_or(0) != 0;
      if (has_one_lead && !reference && claim_of(valid) <= 1)
        doubt("may be those at which their forecasts began");
      return {valid};
    }
    if (lead && reference && (is_along(lead) || is_along(reference))) return {lead, reference};
    if (is_along(reference))
      doubt("are those at which their forecasts began, with no forecast_period");
    if (!own_ || !unit_size(own_->GetUnit(), kTimeSteps)) return {};
    if (const std::string sign = sign_of_date(cube_, own_, has_start); !sign.empty())
      doubt("have no date, and may count from " + sign);
    return {own_};
  }

 private:
  bool is_along(const Array& variable) const { return std::ranges::count(along_, variable) > 0; }

  // Along the dimension, or else the only one that has one value for all grids.
  Array one_that(bool (*is_wanted)(const Array&)) const {
    if (const auto found = std::ranges::find_if(along_, is_wanted); found != along_.end())
      return *found;
    std::vector<Array> all = cube_.variables();
    std::erase_if(all, [&](const Array& one) {
      return one->GetTotalElementsCount() != 1 || !is_wanted(one);
    });
    return all.size() == 1 ? all[0] : nullptr;
  }

  // How plainly it says that it holds the times at which the grids are valid.
  int claim_of(const Array& dates) const {
    return (dates->GetAttribute("bounds") ? 8 : 0) +
           (lower_case(dates->GetName()).starts_with("valid") ? 4 : 0) +
           (attribute(*dates, "standard_name") == "time" ? 2 : 0) +
           (own_ && dates->GetName() == own_->GetName() ? 1 : 0);
  }

  Array valid_dates() const {
    std::vector<Array> all = along_;
    std::erase_if(all, [](const Array& one) { return !has_dates(one) || is_reference(one); });
    std::ranges::stable_sort(all, std::greater(), [&](const Array& one) { return claim_of(one); });
    if (all.size() > 1 && claim_of(all[0]) == claim_of(all[1])) {
      refuse(file_.path,
             R"(both "{}" and "{}" could hold its times. Name the right one valid_time.)",
             all[0]->GetName(), all[1]->GetName());
    }
    return all.empty() ? nullptr : all[0];
  }

  [[noreturn]] void doubt(const std::string& reason) const {
    const std::vector<std::string> unit = words_of(own_ ? own_->GetUnit() : "");
    refuse(
        file_.path,
        R"(it has no dimension with times that are beyond doubt. Those in "{:.60}" {}. State the date in UTC from which they count to when the grids are valid: {})",
        own_ ? own_->GetUnit() : "", reason,
        file_.stating(fmt::format(R"(time_unit = "{} since YYYY-MM-DD hh:mm")",
                                  unit.empty() ? "hours" : unit[0])));
  }

  const LabelledArray& cube_;
  const RasterFile& file_;
  Array own_;
  std::vector<Array> along_;
};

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
  TimeUnit(const GDALMDArray& variable, const std::string& text, const std::string& path,
           std::optional<Instant> start)
      : path_(path) {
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

// 0.4.0 took the dimension's own dates, or else the first along it.
bool was_misread(const LabelledArray& cube, const TimeAxis& axis,
                 std::optional<Instant> start) try {
  std::vector<Array> all = cube.variables_along(axis.dimension);
  if (const Array own = coordinate_of(cube.dimension(axis.dimension))) all.insert(all.begin(), own);
  const auto taken = std::ranges::find_if(all, has_dates);
  return taken != all.end() &&
         TimeUnit(**taken, (*taken)->GetUnit(), "", start).read(**taken) != axis.times;
} catch (const InputError&) {
  return false;
}

}  // namespace

TimeAxis read_time_axis(const LabelledArray& cube, const RasterFile& file,
                        std::optional<Instant> start) {
  const std::string& path = file.path;
  std::vector<std::size_t> dimensions = cube.other_dimensions();
  std::erase_if(dimensions, [&](std::size_t one) { return counts_members(cube, one); });
  const auto is_single = [&](std::size_t one) { return cube.dimension(one).GetSize() == 1; };
  if (!std::ranges::all_of(dimensions, is_single)) std::erase_if(dimensions, is_single);
  if (dimensions.size() > 1 && !is_single(dimensions[0])) {
    refuse(path,
           R"(it has {} grids along "{}", and {} grids along "{}". Extract one along either.)",
           cube.dimension(dimensions[0]).GetSize(), cube.dimension(dimensions[0]).GetName(),
           cube.dimension(dimensions[1]).GetSize(), cube.dimension(dimensions[1]).GetName());
  }
  TimeAxis axis;
  Times found;
  for (const std::size_t dimension : dimensions) {
    axis.dimension = dimension;
    found = TimeFinder(cube, dimension, file).find(start.has_value());
    if (found.variable) break;
  }
  const Array& variable = found.variable;
  if (!variable) {
    refuse(path,
           R"("{}" has no dimension with times. Give it one whose variable has a unit such as )"
           R"("minutes since 2024-01-31 18:00:00".)",
           cube.array().GetName());
  }
  const std::string& unit = file.time_unit.empty() ? variable->GetUnit() : file.time_unit;
  const std::string& epoch = found.reference ? found.reference->GetUnit() : unit;
  axis.dated = epoch.find(kSince) != std::string::npos;
  if (axis.dated && file.time_unit.empty()) {
    refuse_other_zone(found.reference ? *found.reference : *variable, epoch, path);
    for (const GDALIHasAttribute* owner : cube.describers()) refuse_other_zone(*owner, epoch, path);
  }
  const std::vector<double> origins =
      found.reference ? TimeUnit(*found.reference, epoch, path, start).read(*found.reference)
                      : std::vector{0.0};
  const auto read = [&](const GDALMDArray& source, const std::string& text, std::size_t each) {
    std::vector<double> own = TimeUnit(source, text, path, start).read(source);
    if (!found.reference) return own;
    std::vector<double> sums(each * cube.dimension(axis.dimension).GetSize());
    for (std::size_t at = 0; at < sums.size(); ++at)
      sums[at] = own[at % own.size()] + origins[at / each % origins.size()];
    return sums;
  };
  axis.times = read(*variable, unit, 1);
  axis.was_misread = was_misread(cube, axis, start);
  if (const auto fall = std::ranges::adjacent_find(axis.times, std::greater_equal());
      fall != axis.times.end()) {
    refuse(path, "times must rise, but {} follows {}", moment_text(fall[1], start),
           moment_text(fall[0], start));
  }

  // xarray drops the bounds from a selection of variables, and keeps the attribute.
  const std::string name = attribute(*variable, "bounds");
  const Array bounds = cube.variable(name);
  static const std::regex over_time(R"((time|step)\w*: *(mean|sum)|avg|accum)");
  const std::string method =
      attribute(cube.array(), "cell_methods") + " " + attribute(cube.array(), "GRIB_stepType");
  axis.has_periods = !name.empty() || std::regex_search(method, over_time);
  if (!bounds) return axis;
  const std::vector<double> ends = read(
      *bounds, bounds->GetUnit().empty() || !file.time_unit.empty() ? unit : bounds->GetUnit(), 2);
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
