#include "input/table_dates.hpp"

#include <algorithm>
#include <regex>

#include "input/refuse.hpp"
#include "input/zones.hpp"

namespace flood {
namespace {

constexpr std::string_view kStateZone =
    R"(Give the series its own time_zone, as in { file = "...", time_zone = "UTC" }.)";

// "Retrieved 2024-07-01 10:00 EDT" says nothing of the rows.
std::string without_stamps(const std::string& title) {
  static const std::regex stamp(
      R"([^-+ ]( +|T)\d\d?:\d\d(:[\d.]+)?( ?[AP]M)? ?([-+][\d:]+)? ?\(?[A-Z]*)");
  return std::regex_replace(title.substr(0, 1000), stamp, " ");
}

class DateColumn {
 public:
  DateColumn(const Table& table, std::size_t column, const SeriesFile& file)
      : table_(table), file_(file), date_(column), clock_(find_clock()), zone_(find_zone()) {}

  // `otherwise` is the zone of rows that have none.
  std::vector<double> read(const std::string& otherwise) const {
    DateReader dates(file_.time_zone, file_.date_format, file_.has_own_zone);
    std::vector<double> seconds;
    seconds.reserve(table_.rows.size());
    for (const Row& row : table_.rows) {
      if (!file_.start) refuse_dates_without_start(row.place);
      const std::string zone = zone_ ? zone_in(row.cell(*zone_)) : "";
      const Instant instant = dates.read(text_of(row), zone.empty() ? otherwise : zone, row.place);
      seconds.push_back(std::chrono::duration<double>(instant - *file_.start).count());
    }
    return seconds;
  }

  std::string zone_in_labels() const {
    std::string zone;
    for (const Row& header : table_.headers) {
      for (const std::size_t column : {date_, clock_.value_or(date_)}) {
        const std::string named = zone_within(without_stamps(header.cell(column)), true);
        if (named.empty()) continue;
        if (!zone.empty() && named != zone) {
          refuse(header.place, "the labels name both {} and {}. {}", zone, named, kStateZone);
        }
        zone = named;
      }
    }
    return zone;
  }

 private:
  static bool is_half_of_day(const std::string& cell) {
    static const std::regex half(R"([AP]\.?M\.?)", std::regex::icase);
    return cell.size() < 5 && std::regex_match(cell, half);
  }

  // In a column of zones. A bare number there is hours east of UTC.
  static std::string zone_in(const std::string& cell) {
    std::string zone = zone_within(" " + cell, true);
    if (!zone.empty() || cell.empty()) return zone;
    return std::isdigit(cell[0] & 0xff) != 0 ? "+" + cell : cell;
  }

  std::string text_of(const Row& row) const {
    std::string text = row.cell(date_);
    if (clock_ && !row.cell(*clock_).empty()) text += " " + row.cell(*clock_);
    const std::string& next = row.cell(clock_.value_or(date_) + 1);
    return is_half_of_day(next) ? text + " " + next : text;
  }

  bool any_cell(std::size_t column, const auto& test) const {
    return std::ranges::any_of(table_.rows, [&](const Row& row) { return test(row.cell(column)); });
  }

  std::optional<std::size_t> find_clock() const {
    if (any_cell(date_ + 1, looks_like_clock_time)) return date_ + 1;
    static const std::regex time_of_day(
        R"(.*\d[ T_-]+(?!00?:?00(:?00)?(?![\d:]))\d\d?:?\d\d.*|\d{10,})");
    const auto has_clock = [](const std::string& cell) {
      return std::regex_match(cell.substr(0, 60), time_of_day);
    };
    if (any_cell(date_, has_clock)) return std::nullopt;
    static const std::regex clock(R"(^(time|hours?|hr|hh ?mm|clock|(uhr)?zeit|heure|hora|tijd)\b)",
                                  std::regex::icase);
    std::optional<std::size_t> found;
    for (std::size_t column = 0; column < table_.width(); ++column) {
      const bool is_labelled =
          table_.has_label(column, clock) && !table_.has_label(column, zone_label());
      if (column == date_ || any_cell(column, looks_like_date)) continue;
      if (!is_labelled && !any_cell(column, looks_like_clock_time)) continue;
      if (found) {
        refuse(table_.rows[0].place,
               "columns {} and {} could both hold the clock time. Put it right after the date.",
               *found + 1, column + 1);
      }
      found = column;
    }
    return found;
  }

  static const std::regex& zone_label() {
    static const std::regex label(R"((time|zeit) ?zone$|\btz\b|utc offset)", std::regex::icase);
    return label;
  }

  // A flag may read "EST" or "WET", so any other column counts only if all of it is zones.
  std::optional<std::size_t> find_zone() const {
    const auto is_zone = [](const std::string& cell) {
      static const std::regex start(R"([A-Za-z].*|[-+]\d\d:\d\d|[-+]0\d[03]0)");
      if (cell.size() > 40 || !std::regex_match(cell, start)) return false;
      std::string bare = cell;
      std::erase(bare, ' ');
      return looks_like_zone(cell) || (!cell.empty() && zone_within(" " + cell, false) == bare);
    };
    std::size_t next = clock_ == date_ + 1 ? date_ + 2 : date_ + 1;
    if (any_cell(next, is_half_of_day)) ++next;
    if (any_cell(next, is_zone)) return next;
    if (file_.has_own_zone) return std::nullopt;
    for (std::size_t column = 0; column < table_.width(); ++column) {
      const auto has_zone = [&](const Row& row) { return is_zone(row.cell(column)); };
      if (column == date_ || column == clock_) continue;
      if (table_.has_label(column, zone_label()) || std::ranges::all_of(table_.rows, has_zone))
        return column;
    }
    return std::nullopt;
  }

  const Table& table_;
  const SeriesFile& file_;
  std::size_t date_;
  std::optional<std::size_t> clock_;
  std::optional<std::size_t> zone_;
};

}  // namespace

std::vector<double> seconds_of_dates(const Table& table, std::size_t column,
                                     const SeriesFile& file) {
  const DateColumn dates(table, column, file);
  if (file.has_own_zone) return dates.read("");
  const std::string labelled = dates.zone_in_labels();
  std::vector<double> seconds = dates.read(labelled);
  if (!labelled.empty()) return seconds;
  // A title's zone may be a mere word, or be about something else, so it must only not contradict.
  for (const Row& note : table.notes) {
    const std::string zone = zone_within(without_stamps(note.cell(0)), false);
    if (zone.empty() || dates.read(zone) == seconds) continue;
    refuse(note.place,
           R"(this seems to say that times are in {}, but the scenario's zone is "{}". {})", zone,
           file.time_zone, kStateZone);
  }
  return seconds;
}

}  // namespace flood
