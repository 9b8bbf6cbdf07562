#pragma once

#include <cstdio>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace flood {

// The parts of `text` between any of the separators, without the empty ones.
std::vector<std::string_view> split(std::string_view text, std::string_view separators);

std::string lower_case(std::string_view text);

// With the wide and the compound letters of Unicode as plain ones, and "10³" as "10^3".
std::string normalized(std::string_view text);

// The finite number that is all of `text`, with a decimal point or a decimal comma.
std::optional<double> parse_number(std::string_view text);

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Throws InputError if a file that begins so is in UTF-16.
void refuse_utf16(std::string_view start, const std::string& path);

// Reads a text file line by line, whatever its line ends, and drops a byte-order mark.
class LineReader {
 public:
  explicit LineReader(std::string path);
  ~LineReader();
  LineReader(const LineReader&) = delete;
  LineReader& operator=(const LineReader&) = delete;

  std::optional<std::string_view> next();  // valid until any reader's next call
  std::string place() const;               // "path:line" of the last line

 private:
  std::string path_;
  std::FILE* file_;
  long line_ = 0;
};

}  // namespace flood
