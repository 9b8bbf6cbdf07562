#include "input/zones.hpp"

#include <date/tz.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "input/text.hpp"

namespace flood {
namespace {

using std::chrono::minutes;

constexpr int kMostHours = 14;

const std::multimap<std::string, minutes>& abbreviations() {
  static const auto all = [] {
    using namespace std::chrono;
    std::set<std::pair<std::string, minutes>> found{{"MEZ", 1h}, {"MESZ", 2h}};
    for (const date::time_zone& zone : date::get_tzdb().zones) {
      for (const sys_days day : {sys_days(2024y / 1 / 15), sys_days(2024y / 7 / 15)}) {
        const date::sys_info rule = zone.get_info(day);
        found.emplace(rule.abbrev, duration_cast<minutes>(rule.offset));
      }
    }
    return std::multimap(found.begin(), found.end());
  }();
  return all;
}

std::string upper_case(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::toupper(letter & 0xff));
  return text;
}

}  // namespace

std::optional<minutes> offset_of(const std::string& zone) {
  static const std::regex offset(R"((?:Z|UTC|GMT)|(?:UTC|GMT)?([-+])(\d\d?):?(\d\d)?)",
                                 std::regex::icase);
  std::smatch parts;
  if (!std::regex_match(zone, parts, offset)) return std::nullopt;
  const auto number = [&](int part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  if (number(2) > kMostHours || number(3) >= 60) return std::nullopt;
  return minutes((parts[1] == "-" ? -1 : 1) * (60 * number(2) + number(3)));
}

std::string offset_text(minutes offset) {
  const auto size = std::abs(offset.count());
  return fmt::format("{}{:02}:{:02}", offset.count() < 0 ? '-' : '+', size / 60, size % 60);
}

bool is_zone_name(const std::string& text) {
  const auto has_name = [&](const date::time_zone& zone) { return zone.name() == text; };
  return text.find('/') != std::string::npos &&
         std::ranges::any_of(date::get_tzdb().zones, has_name);
}

bool is_abbreviation(const std::string& text, std::optional<minutes> offset) {
  const auto [first, end] = abbreviations().equal_range(text);
  return std::any_of(first, end, [&](const auto& one) { return !offset || one.second == offset; });
}

std::string zone_of(const std::string& text) {
  constexpr std::size_t kMostLetters = 60;
  if (text.size() > kMostLetters) return "";
  if (is_zone_name(text)) return text;
  static const std::regex minus("\u2212|\u2013");
  static const std::regex gap(R"([ _]*([-+]) *)");
  const std::string zone =
      upper_case(std::regex_replace(std::regex_replace(normalized(text), minus, "-"), gap, "$1"));
  if (zone == "GMT" || zone == "Z" || zone == "ZULU") return "UTC";
  const bool is_word = zone.size() >= 3 && std::isalpha(zone[0] & 0xff) != 0;
  return offset_of(zone) || (is_word && is_abbreviation(zone)) ? zone : "";
}

}  // namespace flood
