#pragma once

#include <fmt/format.h>

#include <iomanip>
#include <sstream>

#include "input/scenario.hpp"

namespace flood {

// A spreadsheet runs a cell that starts like a formula, even in quotes, unless an apostrophe leads.
inline std::string text_cell(std::string text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  if (first != std::string::npos && first == text.find_first_of("=+-@"))
    text = fmt::format("'{}", text);
  if (text.find_first_of(",;\"\t\r\n") == std::string::npos) return text;
  return (std::ostringstream() << std::quoted(text, '"', '"')).str();
}

// The text of a table whose rows begin with a time, and end with its date if the scenario has one.
class TimedTable {
 public:
  TimedTable(const Scenario& scenario, std::string_view labels)
      : start_(scenario.start), text_(fmt::format("time,{}{}\n", labels, start_ ? ",date" : "")) {}

  void add(double time, std::string_view cells) {
    text_ += fmt::format("{:.12g},{}{}\n", time, cells,
                         start_ ? fmt::format(",{}", in_utc(*start_, time)) : "");
  }

  const std::string& text() const { return text_; }

 private:
  std::optional<Instant> start_;
  std::string text_;
};

}  // namespace flood
