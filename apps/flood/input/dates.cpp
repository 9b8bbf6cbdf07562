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
#include <map>
#include <regex>
#include <sstream>
#include <utility>
#include <vector>

#include "input/refuse.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"
#include "input/zones.hpp"

namespace flood {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kLongestDate = 60;

bool matches(std::string_view text, const std::regex& pattern) {
  return text.size() <= kLongestDate && std::regex_match(text.begin(), text.end(), pattern);
}

// Only those in which nobody could take the day for the month.
std::vector<std::string> plain_formats(const std::string& text) {
  static const std::regex year_first(R"(\d{4}[-/].*)");
  static const std::regex year_last(R"(\d\d?(\.\d\d?\.|[- ]?[A-Za-z]{3,9}[- ]?)\d{4}.*)");
  std::vector<std::string> days;
  if (matches(text, year_first)) days = {"%Y-%m-%d", "%Y/%m/%d"};
  if (matches(text, year_last)) days = {"%d.%m.%Y", "%d-%b-%Y", "%d %b %Y"};
  std::vector<std::string> formats;
  for (const std::string& day : days) {
    for (const char* time :
         {" %H:%M", "T%H:%M:%S", " %H:%M:%S", "T%H:%M", " %I:%M %p", " %I:%M:%S %p", ""}) {
      formats.push_back(day + time);
    }
  }
  return formats;
}

struct Zoned {
  std::string time;
  std::string zone;
};

// The zone is read apart from the rest, whether or not a format has %z for it.
Zoned split_zone(const std::string& text, const std::string& format) {
  static const std::regex after_clock(
      R"((.*:[\d.]+(?: ?[AP]M)?) ?((?:UTC|GMT)?[-+][\d:]+|Z|[A-Z]{3,5}))");
  static const std::regex after_any(R"((.*\d) ?((?:UTC|GMT)?[-+]\d\d:?\d\d|Z|[A-Z]{3,5}))");
  const bool has_place = format.ends_with('z') || format.ends_with("%Z");
  std::smatch parts;
  if (text.size() <= kLongestDate && (std::regex_match(text, parts, after_clock) ||
                                      (has_place && std::regex_match(text, parts, after_any)))) {
    return {parts[1], parts[2]};
  }
  return {text, ""};
}

struct Parsed {
  milliseconds local;  // since 1970 began, by the clock on the wall
  std::string zone;    // if the format has a place for one before its end
};

// The library computes with an unset variable where it finds no seconds, and overflows on very
// many.
bool has_seconds(const std::string& text, const std::string& format) {
  static const std::regex field(R"(%\d*[EO]?(.))");
  static const std::regex seconds(R"(\d{1,9}(\D.*)?)");
  static const std::map<std::string, std::string> leads{
      {"S", ""}, {"T", "%H:%M:"}, {"X", "%H:%M:"}, {"r", "%I:%M:"}, {"c", "%a %b %e %H:%M:"}};
  for (std::sregex_iterator at(format.begin(), format.end(), field), end; at != end; ++at) {
    const auto lead = leads.find(at->str(1));
    if (lead == leads.end()) continue;
    std::istringstream stream(text);
    date::fields<milliseconds> unused;
    const std::string before = format.substr(0, at->position()) + lead->second;
    date::from_stream(stream, before.c_str(), unused);
    stream.clear();
    if (!matches(text.substr(stream.tellg()), seconds)) return false;
  }
  return true;
}

std::optional<Parsed> parse(const std::string& text, const std::string& format) {
  static const std::regex wide_field(
      R"(%0{0,9}([1-9]\d|0{9}))");  // which overflows the library's int
  if (text.size() > kLongestDate || std::regex_search(format, wide_field)) return std::nullopt;
  // Seconds may have any decimals, and hydrologists end a day at 24:00.
  static const std::regex decimals(R"((:\d\d\.\d{3})\d+)");
  static const std::regex day_end(R"(([ T])24(:?00(:00)?)$)");
  static const std::regex extras(R"(\.%f| ?%[E:]?[zZ]$|Z$)");
  std::string plain =
      text.find('.') == std::string::npos ? text : std::regex_replace(text, decimals, "$1");
  const bool ends_day = plain.ends_with("00") && std::regex_search(plain, day_end);
  if (ends_day) plain = std::regex_replace(plain, day_end, "$0100$2");
  const std::string fields = std::regex_replace(format, extras, "");
  if (!has_seconds(plain, fields)) return std::nullopt;
  std::istringstream stream(plain);
  date::local_time<milliseconds> local;
  std::string zone;
  constexpr auto kNoOffset = std::chrono::minutes::min();
  auto offset = kNoOffset;
  date::from_stream(stream, fields.c_str(), local, &zone, &offset);
  if (stream.fail() || stream.peek() != EOF) return std::nullopt;
  if (offset != kNoOffset) zone = offset_text(offset);
  return Parsed{local.time_since_epoch() + date::days(ends_day ? 1 : 0), zone};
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
      R"((\d{1,4}([-/.]|(?= [A-Za-z]) )(\d\d?|[A-Za-z]{3})\2\d{1,4}|)"
      R"(\d\d? ?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]* ?\d{4})(\D.*)?)",
      std::regex::icase);
  return matches(text, date);
}

bool fits_date_format(const std::string& text, const std::string& format) {
  return !format.empty() && parse(split_zone(text, format).time, format);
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

DateReader::DateReader(std::string zone, std::string format, bool is_stated)
    : zone_(std::move(zone)), format_(std::move(format)), is_stated_(is_stated) {
  static const std::regex fields("%[E:]?.");
  const std::string words = std::regex_replace(format_, fields, "%");
  for (const char* separators : {"%()[],", "%()[], "}) {
    for (const std::string_view part : split(words, separators)) {
      if (zone_of_format_.empty()) zone_of_format_ = zone_of(std::string(trimmed(part, " ")));
    }
  }
}

Instant DateReader::read(const std::string& text, const std::string& zone_beside,
                         const std::string& place) {
  const auto [time, zone_at_end] = split_zone(text, format_);
  auto [local, zone] = local_time(time, place);
  for (const std::string* other : {&zone_at_end, &std::as_const(zone_of_format_), &zone_beside}) {
    if (zone.empty()) zone = *other;
  }
  if (const auto offset = offset_of(zone)) {
    previous_ = Instant(local - *offset);
  } else {
    previous_ =
        is_zone_name(zone) ? in_zone(local, zone, "", place) : in_zone(local, zone_, zone, place);
  }
  return *previous_;
}

std::pair<DateReader::Local, std::string> DateReader::local_time(const std::string& text,
                                                                 const std::string& place) const {
  for (const std::string& format : format_.empty() ? plain_formats(text) : std::vector{format_}) {
    if (const auto parsed = parse(text, format)) return {parsed->local, parsed->zone};
  }
  if (!format_.empty()) refuse(place, R"("{:.60}" does not fit date_format "{}")", text, format_);
  refuse(place,
         R"("{:.60}" is not a date such as 2024-01-31 18:00. State the series' date_format, such )"
         R"(as "%d/%m/%Y %H:%M" with the day first, or "%m/%d/%Y %H:%M" with the month first.)",
         text);
}

// Abbreviations are not unique in the world, so they only check the zone, and tell apart the two
// hours that share a name when the clocks go back.
Instant DateReader::in_zone(Local local, const std::string& zone, const std::string& abbreviation,
                            const std::string& place) {
  if (zone.empty()) {
    refuse(place,
           "this date has no offset from UTC. State its time_zone in the scenario, such as "
           R"("UTC", "+01:00" or "America/New_York".)");
  }
  if (const auto offset = offset_of(zone)) {
    if (!first_abbreviation_) first_abbreviation_ = abbreviation;
    const bool fits = abbreviation.empty() || is_abbreviation(abbreviation, offset) ||
                      (is_stated_ && zone != "UTC");
    if (abbreviation != first_abbreviation_ || !fits) {
      refuse(place,
             R"(this time is in {}, and not in "{}". Give the series its own time_zone, such as )"
             R"("America/New_York" or "-05:00".)",
             abbreviation, zone);
    }
    return Instant(local - *offset);
  }
  const date::local_info info =
      find_zone(zone, place).get_info(date::local_time<milliseconds>(local));
  if (info.result == date::local_info::nonexistent) {
    refuse(place,
           "the clocks of {} skipped this time. If the file ignores summer time, give its "
           R"(time_zone as an offset, such as "+01:00".)",
           zone);
  }
  const bool later = info.result == date::local_info::ambiguous &&
                     (abbreviation.empty() ? previous_ >= Instant(local - info.first.offset)
                                           : abbreviation == info.second.abbrev);
  const date::sys_info& rule = later ? info.second : info.first;
  if (!abbreviation.empty() && abbreviation != rule.abbrev) {
    refuse(place,
           "this time is in {}, but {} was then on {}. Give the series its own time_zone, by name "
           R"(or as an offset such as "-05:00".)",
           abbreviation, zone, rule.abbrev);
  }
  return Instant(local - rule.offset);
}

}  // namespace flood
