#include "input/ascii_rows.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>
#include <utility>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

constexpr auto kHeaderKeys = std::to_array<std::string_view>(
    {"ncols", "nrows", "xllcorner", "yllcorner", "xllcenter", "yllcenter", "cellsize", "dx", "dy",
     "nodata_value", "north", "south", "east", "west", "rows", "cols", "null", "type"});
constexpr Index kHeaderBytes = 4096;
constexpr Index kPieceBytes = 1 << 20;
constexpr double kGrassNodata = -9999;

bool is_blank(char letter) { return static_cast<unsigned char>(letter) <= ' '; }

bool is_key(std::string_view word) { return std::ranges::count(kHeaderKeys, lower_case(word)) > 0; }

std::optional<double> parse_cell(std::string_view word) {
  double value = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
  if (error == std::errc() && end == word.end() && !std::isinf(value)) return value;
  return parse_number(word);
}

}  // namespace

bool AsciiRows::begins_one(std::string_view start) {
  // UTF-16 is owned up to, so that it is refused by name.
  std::string text(start.substr(0, 200));
  std::erase_if(text, [](char letter) { return letter == '\0' || (letter & 0x80) != 0; });
  const auto words = split(text, " \t\r\n:");
  return words.size() > 3 && is_key(words[0]) && is_key(words[2]);
}

AsciiRows::AsciiRows(std::string path)
    : path_(std::move(path)), file_(VSIFOpenL(path_.c_str(), "rb"), VSIFCloseL) {
  if (!file_) refuse(path_, "{}", std::strerror(errno));
  const Position first = read_header();
  obey_header();
  if (!index_lines(first)) index_words(first);
}

// Shorter at the end of the file.
std::string AsciiRows::text_between(Index from, Index to) const {
  std::string text(static_cast<std::size_t>(to - from), '\0');
  VSIFSeekL(file_.get(), static_cast<vsi_l_offset>(from), SEEK_SET);
  text.resize(VSIFReadL(text.data(), 1, text.size(), file_.get()));
  return text;
}

AsciiRows::Position AsciiRows::read_header() {
  const std::string text = text_between(0, kHeaderBytes);
  refuse_utf16(text, path_);
  if (text.find('\n') == std::string::npos) line_end_ = '\r';
  Position at{text.starts_with(kByteOrderMark) ? std::ssize(kByteOrderMark) : 0};
  for (std::size_t end = 0; (end = text.find(line_end_, at.offset)) != std::string::npos;
       ++at.line) {
    const auto words = split(std::string_view(text).substr(at.offset, end - at.offset), " \t\r:");
    if (!words.empty()) {
      if (!is_key(words[0])) break;
      if (words.size() != 2 || !header_.emplace(lower_case(words[0]), words[1]).second) {
        refuse(place(at.line), "the header must give {} once, as one number", words[0]);
      }
    }
    at.offset = static_cast<Index>(end) + 1;
  }
  return at;
}

void AsciiRows::obey_header() {
  const auto has = [&](const char* key) { return header_.contains(key); };
  const auto number = [&](const char* key) {
    if (!has(key)) refuse(path_, "the header lacks {}", key);
    const auto value = parse_number(header_[key]);
    if (!value) refuse(path_, "{} is \"{:.40}\", which is not a number", key, header_[key]);
    return *value;
  };
  const auto count = [&](const char* key) {
    const double value = number(key);
    if (value < 1 || value > 1e9 || value != std::floor(value)) {
      refuse(path_, "{} must be a whole number from 1 to 1e9", key);
    }
    return value;
  };
  const double rows = count(is_grass() ? "rows" : "nrows");
  const double columns = count(is_grass() ? "cols" : "ncols");
  rows_ = static_cast<Index>(rows);
  columns_ = static_cast<Index>(columns);
  if (is_grass()) {
    transform_ = {number("west"),
                  (number("east") - number("west")) / columns,
                  0,
                  number("north"),
                  0,
                  (number("south") - number("north")) / rows};
    nodata_ = parse_cell(header_.emplace("null", "*").first->second).value_or(kGrassNodata);
  } else {
    const double width = number(has("dx") ? "dx" : "cellsize");
    const double height = number(has("dx") ? "dy" : "cellsize");
    const bool centres = has("xllcenter") && has("yllcenter");
    if (!centres && !(has("xllcorner") && has("yllcorner"))) {
      refuse(path_, "the header needs xllcorner with yllcorner, or xllcenter with yllcenter");
    }
    const double west = centres ? number("xllcenter") - width / 2 : number("xllcorner");
    const double south = centres ? number("yllcenter") - height / 2 : number("yllcorner");
    transform_ = {west, width, 0, south + rows * height, 0, -height};
    if (has("nodata_value")) nodata_ = parse_cell(header_["nodata_value"]);
    if (has("nodata_value") && !nodata_) nodata_ = number("nodata_value");
  }
  if (!(transform_[1] > 0 && transform_[5] < 0)) refuse(path_, "its cells have no size");
}

// Usually each row has a line, and finding those is many times faster than counting values.
bool AsciiRows::index_lines(Position first) {
  Position line = first;
  bool filled = false;
  Index offset = first.offset;
  for (std::string piece; !(piece = text_between(offset, offset + kPieceBytes)).empty();
       offset += std::ssize(piece)) {
    for (std::size_t from = 0; from < piece.size();) {
      const std::size_t end = std::min(piece.find(line_end_, from), piece.size());
      if (!filled && !std::all_of(&piece[from], &piece[end], is_blank)) {
        filled = true;
        starts_.push_back(line);
        if (std::ssize(starts_) > rows_) return false;
      }
      if (end < piece.size()) {
        line = {offset + static_cast<Index>(end) + 1, line.line + 1};
        filled = false;
      }
      from = end + 1;
    }
  }
  starts_.push_back({offset, line.line});
  return std::ssize(starts_) == rows_ + 1;
}

// Rows may be wrapped over several lines. But a line for each column means that it is transposed.
void AsciiRows::index_words(Position first) {
  starts_.clear();
  Position at = first;
  Index values = 0;
  Index lines = 0;
  Index last_line = 0;
  bool in_word = false;
  for (std::string piece; !(piece = text_between(at.offset, at.offset + kPieceBytes)).empty();) {
    for (const char letter : piece) {
      if (!in_word && !is_blank(letter)) {
        if (values++ == std::ssize(starts_) * columns_) starts_.push_back(at);
        if (std::exchange(last_line, at.line) != at.line) ++lines;
      }
      in_word = !is_blank(letter);
      at = {at.offset + 1, at.line + (letter == line_end_ ? 1 : 0)};
    }
  }
  starts_.push_back(at);
  if (values == rows_ * columns_ && lines != columns_) return;
  refuse(path_, "the header promises {} rows of {} values, but there are {} values on {} lines",
         rows_, columns_, values, lines);
}

void AsciiRows::read(Index row, double* values) const {
  const std::string text = text_between(starts_[row].offset, starts_[row + 1].offset);
  const std::string_view null = is_grass() ? std::string_view(header_.at("null")) : "";
  Index count = 0;
  for (auto end = text.begin();; ++count) {
    const auto start = std::find_if_not(end, text.end(), is_blank);
    if (start == text.end()) break;
    end = std::find_if(start, text.end(), is_blank);
    const std::string_view word(start, end);
    auto value = word == null ? nodata_ : parse_cell(word);
    if (!value) {
      refuse(place(starts_[row].line + std::count(text.begin(), start, line_end_)),
             "\"{:.40}\" is not a number. Use the grid's NODATA value for a cell without one.",
             word);
    }
    // The header may give a float with other digits than the cells do.
    if (nodata_ && std::abs(*value - *nodata_) <= 2e-7 * std::abs(*nodata_)) value = nodata_;
    if (count < columns_) values[count] = *value;
  }
  if (count != columns_) {
    refuse(place(starts_[row].line), "the header promises rows of {} values, but this has {}",
           columns_, count);
  }
}

std::string AsciiRows::place(Index line) const { return fmt::format("{}:{}", path_, line); }

}  // namespace flood
