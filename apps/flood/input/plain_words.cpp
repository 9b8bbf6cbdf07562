#include "input/plain_words.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "input/dates.hpp"
#include "input/table_lines.hpp"
#include "input/text.hpp"
#include "input/units.hpp"
#include "input/zones.hpp"

namespace flood {
namespace {

constexpr std::size_t kMostLetters = 200;  // std::regex recurses for each
constexpr std::string_view kPadding = " \t_,;:./#%=\"'()[]";

// By subject. The last are the labels of other columns. docs/flood-inputs.md lists them.
constexpr std::array kWords{
    R"(t|ts|times?|dates?|date-?time|(time)?stamp|clock|elapsed|lead|model|valid|local|when|from|)"
    R"(to|at|period|zeit|uhrzeit|datum|tijd|temps|tiempo|tempo|fecha|hora|heure|iso ?8601|)"
    R"([ymdtj]{2,4}([-/.]?[ymdtj]{2,4}){2}(t?hh:?mm(:?ss)?)?|hh(24)?:?m[mi](:?ss)?)",
    R"((q|(in|out|stream)?flows?|discharge|abfluss|afvoer|caudal|d(e|é)bit)([ _]?[1-9])?|river|rate)",
    R"((h|z|wl|eta|(water|sea)?levels?|stage|tide|height|elevation|pegel|wasserstand|waterstand|)"
    R"(nivel|niveau)([ _]?[1-9])?|water|sea|surface|crest|gate)",
    R"(i|rain(fall)?|precip(itation)?|rate|intensity)",
    R"((wind)?speed|wind|ws|wspd|ff|[uv](10)?|(east|north)(ward)?)",
    R"((wind)?dir(ection)?|wind|wd|wdir|dd)",
    R"(p|(air)?pres(sure)?|air|msl|m?slp|pmsl|baro(meter|metric)?)",
    R"(station|site|gauge|name|id|record|rn|step|quality|flags?|status|remarks?|comments?|notes?)"};
constexpr const char* kAnywhere =
    R"(t|values?|obs(erved)?|measured|sim(ulated)?|modell?ed|forecast|design|mean|avg|)"
    R"((up|down)stream|of|(since |from )?(the )?start)";

// Each matches one word, with what parts it from the rest.
struct Ends {
  std::regex first;
  std::regex last;
};

const Ends& ends_of(Subject subject) {
  static const auto all = [] {
    std::vector<Ends> ends;
    for (const char* own : kWords) {
      const std::string words = fmt::format(
          "({}|{})", kAnywhere,
          own == kWords.back() ? fmt::to_string(fmt::join(kWords, "|")) : std::string(own));
      constexpr auto kFlags = std::regex::icase;
      ends.push_back({std::regex("^" + words + R"(($|[\s_,;:./()\[\]"]))", kFlags),
                      std::regex(R"([\s_,;(\["])" + words + "$", kFlags)});
    }
    return ends;
  }();
  return all.at(static_cast<std::size_t>(subject));
}

bool has_letter(const std::string& text) {
  return std::ranges::any_of(text, [](unsigned char at) { return at > 127 || std::isalpha(at); });
}

bool is_free_text(const std::string& cell) {
  return has_letter(cell) && !parse_number(cell) && !looks_like_date(cell) &&
         !looks_like_clock_time(cell) && zone_of(cell).empty() && cell != "AM" && cell != "PM" &&
         cell != "NA";
}

bool is_prose(const Row& note) {
  const std::string& text = note.cell(0);
  // The first line of a Campbell logger's file only names the logger, and Excel's its separator.
  static const std::regex first_line(R"("?(TOA5\b.*|sep=."?))");
  return has_letter(text) && !std::regex_match(text.substr(0, kMostLetters), first_line) &&
         !is_plain(text, Subject::kAnything) && !unit_in_note(note);
}

const Row* first_prose_of(const std::vector<Row>& notes, const Table& table) {
  const auto found = std::ranges::find_if(
      notes, [&](const Row& note) { return !is_remark(table, note) && is_prose(note); });
  return found == notes.end() ? nullptr : &*found;
}

}  // namespace

std::string without_plain_words(const std::string& text, Subject subject) {
  if (text.size() > kMostLetters) return text;
  static const std::regex hump("([a-z]{2})([A-Z])");
  const std::string plain = normalized(text);
  const bool has_humps = plain.find('/') == std::string::npos;  // unlike "America/McMurdo"
  std::string rest = has_humps ? std::regex_replace(plain, hump, "$1 $2") : plain;
  for (const std::regex* word : {&ends_of(subject).first, &ends_of(subject).last}) {
    for (std::string before; before != rest;) {
      before = rest;
      rest = std::regex_replace(std::string(trimmed(before, kPadding)), *word, "",
                                std::regex_constants::format_first_only);
    }
  }
  return rest == "-" ? "" : rest;
}

std::optional<std::string> unit_in_note(const Row& note) {
  static const std::regex form(R"([#% ]*units?\s*[:=,;\t]\s*([^,;]+)[,;]*)", std::regex::icase);
  std::smatch found;
  if (note.cell(0).size() > kMostLetters || !std::regex_match(note.cell(0), found, form))
    return std::nullopt;
  const auto is_of = [&](const Measure* measure) { return !!unit_size(found.str(1), *measure); };
  if (std::ranges::none_of(kValueMeasures, is_of)) return std::nullopt;
  return found.str(1);
}

bool is_remark(const Table& table, const Row& comment) {
  return table.remarked.contains(comment.place);
}

const Row* first_prose(const Table& table) { return first_prose_of(table.notes, table); }

const Row* first_prose_among_rows(const Table& table) {
  return first_prose_of(table.comments, table);
}

std::optional<Row> first_unknown_text(const Table& table) {
  if (const Row* prose = first_prose(table)) return *prose;
  for (const Row& header : table.headers) {
    for (std::size_t column = 0; column < header.cells.size(); ++column) {
      const auto has_number = [&](const Row& row) { return !!parse_number(row.cell(column)); };
      const auto has_text = [&](const Row& row) { return is_free_text(row.cell(column)); };
      if (column != table.time_column && has_text(table.rows[0]) &&
          std::ranges::none_of(table.rows, has_number) &&
          !is_plain(header.cell(column), Subject::kAnything))
        return Row{header.place, {header.cell(column)}};
    }
  }
  return std::nullopt;
}

}  // namespace flood
