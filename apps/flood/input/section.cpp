#include "input/section.hpp"

#include <algorithm>
#include <cmath>
#include <polder/local_path.hpp>
#include <sstream>

#include "input/mistakes.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {

Section::Section(const toml::table& table, std::filesystem::path file, std::string name)
    : table_(table), file_(std::move(file)), name_(std::move(name)) {}

void Section::require_known(Keys known) const {
  Mistakes mistakes;
  for (const auto& entry : table_) {
    const std::string_view key = entry.first;
    if (std::ranges::find(known, key) != known.end()) continue;
    mistakes.attempt([&] {
      refuse(place(key), "unknown key \"{}\". The keys of {} are {}.{}", key, name_,
             fmt::join(known, ", "),
             name_.starts_with('[') && place(key).starts_with(file_.string())
                 ? " Keys of the whole scenario go above all sections."
                 : "");
    });
  }
  mistakes.refuse_if_any();
}

void Section::require_at_most_one(std::string_view key, std::string_view other) const {
  if (has(key) && has(other)) refuse(place(other), "give either {} or {}, not both", key, other);
}

const toml::node& Section::get(std::string_view key) const {
  if (!has(key)) refuse(place(), "{} needs the key \"{}\"", name_, key);
  return *table_.get(key);
}

double Section::to_number(const toml::node& node, std::string_view key) const {
  const double number = node.value_or(std::nan(""));
  if (!std::isfinite(number)) refuse(place(key), "{} takes plain numbers, with no quotes", key);
  return number;
}

double Section::number(std::string_view key) const { return to_number(get(key), key); }

double Section::positive(std::string_view key) const {
  const double value = number(key);
  if (value <= 0) refuse(place(key), "{} must be more than 0, not {}", key, value);
  return value;
}

std::vector<double> Section::numbers(std::string_view key) const {
  const toml::array* array = get(key).as_array();
  if (get(key).is_number()) return {number(key)};
  if (array == nullptr) refuse(place(key), "{} must be a list of numbers in [ ]", key);
  std::vector<double> values;
  for (const toml::node& node : *array) values.push_back(to_number(node, key));
  return values;
}

bool Section::boxes(std::string_view key, std::string_view word,
                    std::vector<std::array<double, 4>>& found) const {
  bool has_word = false;
  const auto take = [&](const toml::node& node) {
    const toml::array* box = node.as_array();
    if (node.value<std::string>() == word) {
      has_word = true;
    } else if (box != nullptr && box->size() == 4) {
      std::ranges::transform(*box, found.emplace_back().begin(),
                             [&](const toml::node& one) { return to_number(one, key); });
    } else {
      refuse(place(key), R"({} must be "{}", or a list of boxes such as [[x0, y0, x1, y1]])", key,
             word);
    }
  };
  const toml::array* list = get(key).as_array();
  if (list == nullptr || (!list->empty() && list->front().is_number())) {
    take(get(key));
  } else {
    for (const toml::node& node : *list) take(node);
  }
  return has_word;
}

std::vector<std::array<double, 2>> Section::points(std::string_view key) const {
  const auto is_pair = [](const toml::node& node) {
    return node.is_array() && node.as_array()->size() == 2;
  };
  const toml::array* array = get(key).as_array();
  if (array == nullptr || !std::all_of(array->begin(), array->end(), is_pair)) {
    refuse(place(key), "{} must be a list such as [[x0, y0], [x1, y1]]", key);
  }
  std::vector<std::array<double, 2>> points;
  for (const toml::node& node : *array) {
    const toml::array& pair = *node.as_array();
    points.push_back({to_number(pair[0], key), to_number(pair[1], key)});
  }
  return points;
}

std::string Section::text(std::string_view key) const {
  std::string value = get(key).value_or(std::string());
  if (value.empty()) refuse(place(key), "{} must be some text in quotes", key);
  return value;
}

std::size_t Section::choice(std::string_view key, Keys words) const {
  return to_choice(get(key), key, words);
}

std::vector<std::size_t> Section::choices(std::string_view key, Keys words) const {
  if (!get(key).is_array()) return {choice(key, words)};
  std::vector<std::size_t> chosen;
  for (const toml::node& node : *get(key).as_array()) chosen.push_back(to_choice(node, key, words));
  return chosen;
}

std::size_t Section::to_choice(const toml::node& node, std::string_view key, Keys words) const {
  const std::string given = node.value_or("");
  const auto* const found = std::ranges::find(words, lower_case(given), lower_case);
  if (found == words.end()) {
    refuse(place(key), "{} must be \"{}\"{}", key, fmt::join(words, "\" or \""),
           given.empty() ? "" : fmt::format(", not \"{}\"", given));
  }
  return found - words.begin();
}

bool Section::flag(std::string_view key, bool if_left_out) const {
  if (!has(key)) return if_left_out;
  if (!get(key).is_boolean()) refuse(place(key), "{} must be true or false, with no quotes", key);
  return get(key).value_or(false);
}

std::string Section::location(std::string_view key) const {
  const std::string refusal = polder::refusal_of_address(text(key));
  if (!refusal.empty()) refuse(place(key), "{}: {}", key, refusal);
  return file_.parent_path() / text(key);
}

std::string Section::path(std::string_view key) const {
  const std::filesystem::path path = location(key);
  std::error_code error;
  if (!std::filesystem::exists(path, error)) {
    refuse(place(key), "{} names the file {}, which {}. Paths are relative to the scenario file.",
           key, path.string(), error ? "cannot be reached" : "does not exist");
  }
  return path;
}

std::filesystem::path Section::named_file(std::string_view key) const {
  const std::string name = (has_table(key) ? table_[key]["file"] : table_[key]).value_or("");
  return name.empty() ? "" : file_.parent_path() / name;
}

std::string Section::date(std::string_view key) const {
  if (has_text(key)) return text(key);
  if (!get(key).is_date_time() && !get(key).is_date()) {
    refuse(place(key), "{} must be a date and time, such as 2024-01-31T18:00:00Z", key);
  }
  return (std::ostringstream() << table_[key]).str();
}

Section Section::table(std::string_view key, Keys known) const {
  Section table(*get(key).as_table(), file_, std::string(key));
  table.require_known(known);
  return table;
}

std::vector<Section> Section::sections(std::string_view key, Keys known) const {
  std::vector<Section> all = sections(key);
  for (const Section& section : all) section.require_known(known);
  return all;
}

std::vector<Section> Section::sections(std::string_view key) const {
  std::vector<Section> sections;
  if (!has(key)) return sections;
  const std::string name = name_.starts_with("[[")
                               ? fmt::format("{}.{}]]", name_.substr(0, name_.size() - 2), key)
                               : fmt::format("[[{}]]", key);
  const toml::array* array = get(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    refuse(place(key), "write each {} as a section that starts with {}", key, name);
  }
  for (const toml::node& node : *array) sections.emplace_back(*node.as_table(), file_, name);
  return sections;
}

std::map<std::string, std::string> Section::as_text() const {
  std::map<std::string, std::string> values;
  for (const auto& [key, value] : table_) {
    values.emplace(key, (std::ostringstream() << table_[key]).str());
  }
  return values;
}

std::string Section::place(std::string_view key) const {
  const toml::node& node = has(key) ? *table_.get(key) : table_;
  if (const auto& path = node.source().path; path && *path != file_.string()) return *path;
  return fmt::format("{}:{}", file_.string(), node.source().begin.line);
}

}  // namespace flood
