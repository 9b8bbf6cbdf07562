#include "input/dates.hpp"

// GCC 12 sees a use of an unset variable in the library's parser, on a path that discards it.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <date/tz.h>

#include <chrono>
#pragma GCC diagnostic pop

#include <cmath>
#include <regex>
#include <sstream>
#include <vector>

#include "input/refuse.hpp"

namespace flood {
namespace {

using std::chrono::milliseconds;
using std::chrono::minutes;

constexpr std::size_t kLongestDate = 60;

bool matches(std::string_view text, const std::regex& pattern) {
  return text.size() <= kLongestDate && std::regex_match(text.begin(), text.end(), pattern);
}

std::optional<minutes> offset_of(const std::string& zone) {
  static const std::regex offset(R"((?:Z|UTC|GMT)|(?:UTC|GMT)?([-+])(\d\d?):?(\d\d)?)",
                                 std::regex::icase);
  std::smatch parts;
  if (!std::regex_match(zone, parts, offset)) return std::nullopt;
  const auto number = [&](int part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  return minutes((parts[1] == "-" ? -1 : 1) * (60 * number(2) + number(3)));
}

// Only those in which nobody could take the day for the month.
std::vector<std::string> plain_formats(const std::string& text) {
  static const std::regex year_first(R"(\d{4}[-/].*)");
  static const std::regex year_last(R"(\d\d?(\.\d\d?\.|[- ][A-Za-z]{3}[- ])\d{4}.*)");
  std::vector<std::string> days;
  if (matches(text, year_first)) days = {"%Y-%m-%d", "%Y/%m/%d"};
  if (matches(text, year_last)) days = {"%d.%m.%Y", "%d-%b-%Y", "%d %b %Y"};
  std::vector<std::string> formats;
  for (const std::string& day : days) {
    for (const char* time : {" %H:%M", "T%H:%M:%S", " %H:%M:%S", "T%H:%M", ""}) {
      formats.push_back(day + time);
    }
  }
  return formats;
}

const date::time_zone& find_zone(const std::string& name, const std::string& place) {
  try {
    return *date::locate_zone(name);
  } catch (const std::runtime_error&) {
    refuse(place,
           R"(the time_zone "{}" is unknown. Give one such as "UTC", "+01:00" or "Europe/London".)",
           name);
  }
}

}  // namespace

std::string in_utc(Instant start, double seconds) {
  const Instant instant = start + milliseconds(std::llround(seconds * 1000));
  const auto whole = std::chrono::floor<std::chrono::seconds>(instant);
  return whole == instant ? date::format("%FT%TZ", whole) : date::format("%FT%TZ", instant);
}

bool looks_like_date(std::string_view text) {
  static const std::regex date(
      R"(\d{1,4}([-/.]|(?= [A-Za-z]) )(\d\d?|[A-Za-z]{3})\1\d{1,4}(\D.*)?)");
  return matches(text, date);
}

bool looks_like_clock_time(std::string_view text) {
  static const std::regex clock(R"(\d\d?:\d\d.*)");
  return matches(text, clock);
}

bool looks_like_zone(std::string_view text) {
  static const std::regex zone(R"((UTC|GMT)([-+][\d:]+)?|[A-Z]{1,3}[SDE]T|MES?Z)");
  return matches(text, zone);
}

std::string moment_text(double seconds, std::optional<Instant> start) {
  if (!start) return fmt::format("{} s", seconds);
  const Instant instant = *start + milliseconds(std::llround(seconds * 1000));
  return date::format("%F %T UTC", std::chrono::round<std::chrono::seconds>(instant));
}

void refuse_dates_without_start(std::string_view place) {
  refuse(place,
         "this file has dates, so the scenario must say when the run begins, as in "
         "start = 2024-01-31T18:00:00Z");
}

DateReader::DateReader(std::string zone, std::string format)
    : zone_(std::move(zone)), format_(std::move(format)) {}

Instant DateReader::read(const std::string& text, const std::string& zone_beside,
                         const std::string& place) {
  static const std::regex with_zone(
      R"((.*:[\d.]+(?: ?[AP]M)?) ?((?:UTC|GMT)?[-+][\d:]+|Z|[A-Z]{3,5}))");
  std::smatch parts;
  const bool has_zone = text.size() <= kLongestDate && std::regex_match(text, parts, with_zone);
  const Local local = local_time(has_zone ? parts.str(1) : text, place);
  const std::string zone = has_zone ? parts.str(2) : zone_beside;
  const auto offset = offset_of(zone);
  previous_ = offset ? Instant(local - *offset) : in_zone(local, zone, place);
  return *previous_;
}

DateReader::Local DateReader::local_time(const std::string& text, const std::string& place) const {
  for (const std::string& format : format_.empty() ? plain_formats(text) : std::vector{format_}) {
    std::istringstream stream(text);
    date::local_time<milliseconds> local;
    date::from_stream(stream, format.c_str(), local);
    if (!stream.fail() && stream.peek() == EOF) return local.time_since_epoch();
  }
  if (!format_.empty()) refuse(place, R"("{:.60}" does not fit date_format "{}")", text, format_);
  refuse(place,
         R"("{:.60}" is not a date such as 2024-01-31 18:00. State the series' date_format, such )"
         R"(as "%d/%m/%Y %H:%M" with the day first, or "%m/%d/%Y %H:%M" with the month first.)",
         text);
}

// Abbreviations are not unique in the world, so they only check the zone, and tell apart the two
// hours that share a name when the clocks go back.
Instant DateReader::in_zone(Local local, const std::string& abbreviation,
                            const std::string& place) {
  if (zone_.empty()) {
    refuse(place,
           "this date has no offset from UTC. State its time_zone in the scenario, such as "
           R"("UTC", "+01:00" or "America/New_York".)");
  }
  if (const auto offset = offset_of(zone_)) {
    if (!first_abbreviation_) first_abbreviation_ = abbreviation;
    if (abbreviation != first_abbreviation_ || (!abbreviation.empty() && zone_ == "UTC")) {
      refuse(place, R"(this time is in {}. Give a time_zone such as "America/New_York", not "{}".)",
             abbreviation, zone_);
    }
    return Instant(local - *offset);
  }
  const date::local_info info =
      find_zone(zone_, place).get_info(date::local_time<milliseconds>(local));
  if (info.result == date::local_info::nonexistent) {
    refuse(place,
           "the clocks of {} skipped this time. If the file ignores summer time, give its "
           R"(time_zone as an offset, such as "+01:00".)",
           zone_);
  }
  const bool later = info.result == date::local_info::ambiguous &&
                     (abbreviation.empty() ? previous_ >= Instant(local - info.first.offset)
                                           : abbreviation == info.second.abbrev);
  const date::sys_info& rule = later ? info.second : info.first;
  if (!abbreviation.empty() && abbreviation != rule.abbrev) {
    refuse(place,
           "this time is in {}, but {} was then on {}. Give the series its own time_zone, by name "
           R"(or as an offset such as "-05:00".)",
           abbreviation, zone_, rule.abbrev);
  }
  return Instant(local - rule.offset);
}

}  // namespace flood
