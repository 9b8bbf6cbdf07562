#pragma once

#include <memory>
#include <string>
#include <vector>

namespace flood {

struct Row {
  std::string place;               // "path:line"
  std::vector<std::string> cells;  // empty ones keep their places

  // Empty beyond the last.
  const std::string& cell(std::size_t column) const;
};

// A text file with a column of times, as people, spreadsheets and agencies write it.
struct Table {
  char separator = ',';
  std::vector<Row> notes;    // titles and comments, each as one cell
  std::vector<Row> headers;  // lines that label the columns, such as one of names and one of units
  std::vector<Row>
      rows;  // none if no line holds a time and a number; the note is then the last line
  std::size_t time_column = 0;
  bool dated = false;  // or else times are numbers

  std::size_t width() const;  // of the widest row
};

std::shared_ptr<const Table> read_table(const std::string& path);

// The texts in the round or square brackets of a label.
std::vector<std::string> bracketed(const std::string& label);

// Whether a label, such as "Zeit (s)", begins as those of times do.
bool labels_time(const std::string& label);

}  // namespace flood
