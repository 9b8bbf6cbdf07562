// Cuts a text into records, cells and comments, before anything is known of what they mean.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace flood {

// A line of a file. As a record, it also has the further lines of a quoted cell.
struct TextLine {
  std::string place;  // "path:line"
  std::string text;

  bool operator==(const TextLine&) const = default;
};

// Without the lines that hold no more than separators.
std::vector<TextLine> read_lines(const std::string& path);

std::vector<TextLine> records_of(std::span<const TextLine> lines, char separator);

struct CutLine {
  std::vector<std::string> cells;      // without the empty ones at the end
  std::string comment;                 // from its #
  std::size_t written = cells.size();  // with those
};

// A space as the separator stands for any run of spaces and tabs.
CutLine cut(std::string_view record, char separator);

// All of them, where no # begins a comment.
std::vector<std::string> cells_in(std::string_view record, char separator);

std::string_view trimmed(std::string_view text, std::string_view padding);

}  // namespace flood
