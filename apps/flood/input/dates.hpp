#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

namespace flood {

using Instant = std::chrono::sys_time<std::chrono::milliseconds>;

// So many seconds after `start`, as a scenario can have it: 2024-01-31T18:00:00Z.
std::string in_utc(Instant start, double seconds = 0);

// Whether `text` begins as dates do. It need not be one that can be read.
bool looks_like_date(std::string_view text);

// False for an empty format.
bool fits_date_format(const std::string& text, const std::string& format);

bool looks_like_clock_time(std::string_view text);

// Such as "UTC" or "EDT".
bool looks_like_zone(std::string_view text);

// For a message: so many seconds into the run, as a date if the run's start has one.
std::string moment_text(double seconds, std::optional<Instant> start);

[[noreturn]] void refuse_dates_without_start(std::string_view place);

// Turns the dates of one file, in their order, into instants. Throws InputError rather than guess.
class DateReader {
 public:
  // `zone` is for dates that give no offset: a name such as "Europe/London", or "+01:00". `format`
  // is that of strptime. Either may be empty. `is_stated`: the zone was given for this very file.
  DateReader(std::string zone, std::string format, bool is_stated = false);

  // `text` may end in an offset from UTC, or in the abbreviation of a zone. If it does not, the one
  // that the file gives elsewhere counts.
  Instant read(const std::string& text, const std::string& zone_beside, const std::string& place);

  // For a file that begins in the second of the two hours that share a name.
  void begin_late() { previous_ = Instant::max(); }

 private:
  using Local = std::chrono::milliseconds;  // since 1970 began, by the clock on the wall

  // With the zone that stands within the text, if any.
  std::pair<Local, std::string> local_time(const std::string& text, const std::string& place) const;
  Instant in_zone(Local local, const std::string& zone, const std::string& abbreviation,
                  const std::string& place);

  std::string zone_;
  std::string format_;
  std::string zone_of_format_;  // which spells it out
  bool is_stated_;
  std::optional<Instant> previous_;
  std::optional<std::string> first_abbreviation_;
};

}  // namespace flood
