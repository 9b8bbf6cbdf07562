#include "input/zones.hpp"

#include <date/tz.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "input/table_lines.hpp"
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

// The countries and cities of the zones' database, in small letters.
const std::set<std::string>& places() {
  static const auto all = [] {
    std::set<std::string> found;
    for (const date::time_zone& zone : date::get_tzdb().zones) {
      for (const std::string_view word : split(zone.name(), "/_")) {
        if (word.size() > 3) found.insert(lower_case(word));
      }
    }
    return found;
  }();
  return all;
}

// The database spells many zones, such as SGT and BRT, as numbers, so no list would have them all.
std::string unknown_word_in(const std::string& label) {
  static const std::regex harmless(
      R"(\d.*|[ymdhsjntf]+\d*|[ymd]+t[hms]+|(ddmm)?[mo]+n?|mi|aaaa|[ap]m|iso\d*|format|local|ortszeit|clock|wall|)"
      "(date)?(time)?(stamp)?|start(ing)?|begin(ning)?|end(ing)?|of|the|at|and|in|period|interval|"
      "days?|hours?|hrs?|min(ute)?s?|sec(ond)?s?|valid|obs(erved)?|forecast|out|dat|zeit|hora",
      std::regex::icase);
  static const std::regex abbreviation(R"([A-Z]{1,3}T|[a-z]{2}t|WIB|wib|WITA|wita)");
  const std::string_view before_brackets =
      std::string_view(label).substr(0, label.find_first_of("(["));
  const std::vector<std::string_view> words = split(label, " _-/.,:;%()[]");
  for (const std::string_view word : words) {
    const bool is_bracketed = word.data() >= before_brackets.data() + before_brackets.size();
    std::string text(word.substr(0, 40));
    const bool is_name = text != lower_case(text) || text.size() <= 4 || places().contains(text);
    if (((is_bracketed && is_name) || (words.size() > 1 && std::regex_match(text, abbreviation))) &&
        !std::regex_match(text, harmless))
      return text;
  }
  return "";
}

}  // namespace

std::string place_within(const std::string& text, bool is_label) {
  // In brackets, or after "in" or "are", any name before "time" is a zone's.
  static const std::regex named(
      R"((?:[(\[] *|\b(?:[Tt]imes?|[Dd]ates?|[Tt]imestamps?) *[:=] *|\b(?:in|are|is) +))"
      R"(((?:(?!Local|Date|Start|End|Valid|Lead|Model|Real|Clock|Sampl)[A-Z][A-Za-z]+ ){1,3}))"
      R"([Tt]ime\b(?! ?([Ss]eries|[Ss]tep|zone)))");
  static const std::regex before_time(R"(([A-Za-z]+)[ _](?:local )?time(?![a-z]| ?(series|step)))",
                                      std::regex::icase);
  static const std::regex stated(R"((?:time ?zone|zeitzone|\btz) *[:=] *(?!local)([^,;]*[^,; ]))",
                                 std::regex::icase);
  static const std::regex in_capitals(
      R"(\b(?:[Tt]imes?|[Dd]ates?|[Tt]imestamps?)(?: [a-z]+){0,2} in (?!ISO|YY|DD|MM|HH)([A-Z]{2,5})\b)");
  const std::string plain = normalized(text.substr(0, 1000));
  std::smatch found;
  for (const std::regex* pattern : {&stated, &named, &in_capitals}) {
    if (std::regex_search(plain, found, *pattern)) return std::string(trimmed(found.str(1), " "));
  }
  if (std::regex_search(plain, found, before_time) && places().contains(lower_case(found.str(1))))
    return found.str(1);
  return is_label ? unknown_word_in(plain) : "";
}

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

std::string zone_within(const std::string& text, bool in_any_case) {
  constexpr std::size_t kMostLetters = 1000;  // std::regex recurses for each
  static const std::regex minus("\u2212|\u2013");
  // "utc_offset: 5" says UTC+5, and ZRXP runs its key and its value together.
  static const std::regex east(R"((UTC|GMT)[ _]?offset[^-+\d,;]{0,12}(?=\d))", std::regex::icase);
  static const std::regex key(R"((UTC|GMT)[ _]?offset[^-+\d,;]{0,12}(?=[-+]\d)|\bTZ(?=[A-Z]{3}))",
                              std::regex::icase);
  std::string plain = std::regex_replace(normalized(text.substr(0, kMostLetters)), minus, "-");
  plain = std::regex_replace(std::regex_replace(plain, east, "$1+"), key, "$1");
  static const std::regex reversed(R"(Etc/GMT[-+]\d+)");  // whose sign is the other way round
  if (std::smatch found; std::regex_search(plain, found, reversed)) return found.str();
  static const std::regex offset(
      R"((?:UTC|GMT)[ _]*[-+] *\d[\d:.]*|(?:^|[ (\[])([-+]\d\d:?\d\d)(?![\d.:])|[(\[ _](Z)[)\]]?$)",
      std::regex::icase);
  if (std::smatch found; std::regex_search(plain, found, offset)) {
    std::string zone = found[1].matched ? found[1] : found[2].matched ? found[2] : found[0];
    std::erase_if(zone, [](char letter) { return letter == ' ' || letter == '_'; });
    return upper_case(std::string(zone.substr(0, zone.find_last_not_of('.') + 1)));
  }
  for (const std::string_view word : split(plain, " ()[],;:=\"")) {
    if (is_zone_name(std::string(word))) return std::string(word);
  }
  static const std::regex universal("UTC|GMT|Zulu", std::regex::icase);
  static const std::regex in_words(
      "(standard|winter|summer|daylight|savings?|eastern|western|central|mountain|pacific|atlantic|"
      R"(european|african?|greenwich mean|universal)[ _]time|(sommer|winter)zeit|\bL[SD]T\b)",
      std::regex::icase);
  static const std::regex word("[A-Z]{3,5}(?![a-z])|[A-Za-z][a-z]*");
  for (auto at = std::sregex_iterator(plain.begin(), plain.end(), word);
       at != std::sregex_iterator(); ++at) {
    if (std::regex_match(at->str(), universal)) return "UTC";
    std::string capitals = in_any_case ? upper_case(at->str()) : at->str();
    const bool may_be_one =
        capitals.size() >= 3 && capitals.size() <= 4 && capitals == upper_case(capitals) &&
        (capitals.ends_with('T') || capitals.ends_with('Z') || capitals == "MSK");
    if (may_be_one && is_abbreviation(capitals)) return capitals;
  }
  std::smatch found;
  return std::regex_search(plain, found, in_words) ? found.str() : "";
}

}  // namespace flood
