#include "input/text.hpp"

#include <cpl_conv.h>
#include <utf8proc.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>
#include <memory>
#include <regex>

#include "input/refuse.hpp"

namespace flood {

std::vector<std::string_view> split(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    const std::size_t end = std::min(text.find_first_of(separators), text.size());
    if (end > 0) parts.push_back(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return parts;
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(letter & 0xff));
  return lower;
}

std::string normalized(std::string_view text) {
  static const std::regex power("(\\d)(?=\xc2?[\xb2\xb3]|\xc2\xb9|\xe2\x81[\xb0\xb4-\xb9\xbb])");
  const std::string marked = std::regex_replace(std::string(text), power, "$1^");
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> plain(
      utf8proc_NFKC(reinterpret_cast<const utf8proc_uint8_t*>(marked.c_str())), std::free);
  return plain ? reinterpret_cast<const char*>(plain.get()) : marked;
}

std::optional<double> parse_number(std::string_view text) {
  std::string digits(text.substr(text.starts_with('+') ? 1 : 0));
  std::ranges::replace(digits, ',', '.');
  double value = 0;
  const char* end = digits.data() + digits.size();
  const auto [stop, error] = std::from_chars(digits.data(), end, value);
  if (error != std::errc() || stop != end || !std::isfinite(value)) return std::nullopt;
  return value;
}

void refuse_utf16(std::string_view start, const std::string& path) {
  if (start.starts_with("\xff\xfe") || start.starts_with("\xfe\xff")) {
    refuse(path, "this is UTF-16 text. Save it as UTF-8.");
  }
}

LineReader::LineReader(std::string path)
    : path_(std::move(path)), file_(VSIFOpenL(path_.c_str(), "rb")) {
  if (file_ == nullptr) refuse(path_, "{}", std::strerror(errno));
}

LineReader::~LineReader() { VSIFCloseL(file_); }

std::optional<std::string_view> LineReader::next() {
  constexpr int kLongestLine = 16 << 20;
  const char* start = CPLReadLine2L(file_, kLongestLine, nullptr);
  if (char more = 0; start == nullptr && VSIFReadL(&more, 1, 1, file_) == 1)
    refuse(path_, "its line {} is longer than 16 MiB, so this is no table", line_ + 1);
  if (start == nullptr) return std::nullopt;
  std::string_view line = start;
  if (++line_ == 1) {
    refuse_utf16(line, path_);
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  }
  return line;
}

std::string LineReader::place() const { return fmt::format("{}:{}", path_, line_); }

}  // namespace flood
