#pragma once

#include <toml++/toml.h>

#include <array>
#include <filesystem>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace flood {

// One table of a scenario file. A key that is missing, unknown or of the wrong type throws an
// InputError with its file and line.
class Section {
 public:
  using Keys = std::initializer_list<std::string_view>;

  Section(const toml::table& table, std::filesystem::path file, std::string name);

  void require_known(Keys known) const;  // its error has a line for each key that is not

  bool has(std::string_view key) const { return table_.contains(key); }
  bool has_number(std::string_view key) const { return table_[key].is_number(); }
  bool has_text(std::string_view key) const { return table_[key].is_string(); }
  bool has_table(std::string_view key) const { return table_[key].is_table(); }
  bool names_file(std::string_view key) const { return has_text(key) || has_table(key); }
  void require_at_most_one(std::string_view key, std::string_view other) const;

  double number(std::string_view key) const;
  double positive(std::string_view key) const;
  std::vector<double> numbers(std::string_view key) const;                // a list, or one
  std::vector<std::array<double, 2>> points(std::string_view key) const;  // a list of [x, y]
  // A list of boxes and that word, or one of them. Returns whether the word is among them.
  bool boxes(std::string_view key, std::string_view word,
             std::vector<std::array<double, 4>>& found) const;
  std::string text(std::string_view key) const;
  std::size_t choice(std::string_view key, Keys words) const;  // which of them, in any case
  std::vector<std::size_t> choices(std::string_view key, Keys words) const;  // a list, or one
  bool flag(std::string_view key, bool if_left_out) const;
  std::string location(std::string_view key) const;  // a path
  std::string path(std::string_view key) const;      // of something that exists
  std::string date(std::string_view key) const;      // as text, whether it has quotes or not
  std::filesystem::path named_file(std::string_view key) const;  // unchecked, and empty with none
  Section table(std::string_view key, Keys known) const;
  std::vector<Section> sections(std::string_view key, Keys known) const;
  std::vector<Section> sections(std::string_view key) const;  // with any keys

  std::map<std::string, std::string> as_text() const;  // each key's value, in TOML

  // "file:line" of a key, or of the section if it has no such key. Or its Setting's place.
  std::string place(std::string_view key = {}) const;

 private:
  const toml::node& get(std::string_view key) const;
  std::size_t to_choice(const toml::node& node, std::string_view key, Keys words) const;
  double to_number(const toml::node& node, std::string_view key) const;

  const toml::table& table_;
  std::filesystem::path file_;
  std::string name_;
};

}  // namespace flood
