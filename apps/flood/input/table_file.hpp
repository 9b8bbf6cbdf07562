#pragma once

#include <memory>
#include <regex>
#include <set>
#include <string>
#include <vector>

namespace flood {

struct Row {
  std::string place;                   // "path:line"
  std::vector<std::string> cells;      // empty ones keep their places
  std::size_t written = cells.size();  // with the empty ones at the end

  // Empty beyond the last.
  const std::string& cell(std::size_t column) const;
};

// A text file with a column of times, as people, spreadsheets and agencies write it.
struct Table {
  char separator = ',';
  std::vector<Row> notes;     // titles and comments, each as one cell
  std::vector<Row> comments;  // those of the notes that stand among the rows
  std::vector<Row> headers;   // lines that label the columns, such as one of names and one of units
  std::vector<Row>
      rows;  // none if no line holds a time and a number; the note is then the last line
  std::set<std::string> remarked;  // the places of rows that end in a comment
  std::size_t time_column = 0;
  bool dated = false;  // or else times are numbers

  std::size_t width() const;                                         // of the widest row
  std::string label(std::size_t column) const;                       // in the first header, if any
  bool has_label(std::size_t column, const std::regex& part) const;  // in any header
  std::string choices() const;  // tells a user how to choose a column
};

// What fits a `date_format` that is not empty counts as a date.
std::shared_ptr<const Table> read_table(const std::string& path, const std::string& date_format);

// The texts in the round or square brackets of a label.
std::vector<std::string> bracketed(const std::string& label);

// Whether a label, such as "Zeit (s)" or "lead_time", is one of times.
bool labels_time(const std::string& label);

}  // namespace flood
