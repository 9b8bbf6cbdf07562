// The words that are understood in a table's labels. Any other could name a unit or a time zone.
#pragma once

#include <optional>
#include <string>

#include "input/table_file.hpp"

namespace flood {

// What a label is about.
enum class Subject : std::uint8_t {
  kTime,
  kDischarge,
  kLevel,
  kRain,
  kWind,
  kDirection,
  kPressure,
  kAnything
};

// What is left of a text between the plain words at its ends: "UTC+1" of "Date Time (UTC+1)".
std::string without_plain_words(const std::string& text, Subject subject);

inline bool is_plain(const std::string& text, Subject subject) {
  return without_plain_words(text, subject).empty();
}

// What a line such as "# unit: mm/h" states.
std::optional<std::string> unit_in_note(const Row& note);

// Whether a comment stands behind a row, and so is a remark on that row.
bool is_remark(const Table& table, const Row& comment);

// The first title or comment that is not understood.
const Row* first_prose(const Table& table);
const Row* first_prose_among_rows(const Table& table);

// The same, or else the label of a column of text that could be about the other columns.
std::optional<Row> first_unknown_text(const Table& table);

}  // namespace flood
