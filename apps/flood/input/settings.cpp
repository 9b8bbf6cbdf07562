#include "input/settings.hpp"

#include <span>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

using Path = std::span<const std::string_view>;

// What is no TOML is a text, whose quotes a shell or a spreadsheet has taken.
toml::table parsed(const std::string& value, const std::string& place) {
  for (const std::string& text : {value, fmt::format("'''{}'''", value)}) {
    try {
      if (toml::table table = toml::parse("value = " + text, place); table.size() == 1)
        return table;
    } catch (const toml::parse_error&) {
      continue;
    }
  }
  refuse(place, "{:?} is no value that a scenario could have", value);
}

// A node keeps its source only if it is moved.
void assign(toml::table& table, std::string_view key, const std::string& value,
            const std::string& place) {
  parsed(value, place).get("value")->visit([&](auto& node) {
    table.insert_or_assign(key, std::move(node));
  });
}

void set_in(toml::table& table, Path path, const Setting& setting);

// The path begins with one section's name or number, or else is for all of them.
void set_in_sections(toml::array& sections, std::string_view kind, Path path,
                     const Setting& setting) {
  bool is_name = false;
  for (toml::node& section : sections) {
    if (path.size() == 1 || (*section.as_table())["name"] != path[0]) continue;
    set_in(*section.as_table(), path.subspan(1), setting);
    if (setting.is_of_0_4) return;
    is_name = true;
  }
  if (is_name) return;
  if (!parse_number(path[0])) {
    for (toml::node& section : sections) set_in(*section.as_table(), path, setting);
    return;
  }
  for (std::size_t number = 1; number <= sections.size() && path.size() > 1; ++number) {
    if (path[0] == std::to_string(number))
      return set_in(*sections[number - 1].as_table(), path.subspan(1), setting);
  }
  refuse(setting.place, "the [[{0}]] sections count from 1 to {1}. Set a key of one, as {0}.1.KEY",
         kind, sections.size());
}

void set_in(toml::table& table, Path path, const Setting& setting) {
  const std::string key = lower_case(path[0]);
  if (path.size() == 1 && !setting.value.empty()) {
    // A file's name leaves what is stated about the file.
    const bool renames = !setting.is_of_0_4 && table[key]["file"] &&
                         parsed(setting.value, setting.place)["value"].is_string();
    return renames ? assign(*table[key].as_table(), "file", setting.value, setting.place)
                   : assign(table, key, setting.value, setting.place);
  }
  if (!table.contains(key)) {
    refuse(setting.place,
           "in {}, \"{}\" is neither a key that the scenario has there, nor the name of a section",
           setting.key, key);
  }
  if (path.size() == 1) return void(table.erase(key));
  if (table[key].is_array_of_tables())
    return set_in_sections(*table[key].as_array(), key, path.subspan(1), setting);
  if (table[key].is_string()) {
    toml::value<std::string> file = std::move(*table[key].as_string());
    assign(table, key, "{}", setting.place);
    table[key].as_table()->insert("file", std::move(file));
  }
  if (!table[key].is_table())
    refuse(setting.place, "in {}, {} names no file, so it has no \"{}\"", setting.key, key,
           path[1]);
  set_in(*table[key].as_table(), path.subspan(1), setting);
}

}  // namespace

std::vector<Setting> widest_first(std::vector<Setting> settings) {
  std::ranges::stable_sort(settings, {},
                           [](const Setting& setting) { return split(setting.key, ".").size(); });
  return settings;
}

void refuse_deep_keys(std::string_view line, std::string_view place) {
  constexpr std::ptrdiff_t kMostDots = 2000;
  std::ptrdiff_t dots = 0;
  for (const std::string_view part : split(line, ",=[]{}")) {
    std::string number(part);
    std::erase_if(number,
                  [](unsigned char letter) { return letter == '_' || std::isspace(letter); });
    if (!parse_number(number)) dots += std::ranges::count(part, '.');
  }
  if (dots <= kMostDots) return;
  refuse(place.substr(0, 300),
         "\"{:.40}\" goes on with over {} dots outside numbers. Shorten or break the line.", line,
         kMostDots);
}

void apply(const Setting& setting, toml::table& scenario) {
  refuse_deep_keys(setting.key + "=" + setting.value, setting.place);
  const std::vector<std::string_view> path = split(setting.key, ".");
  if (path.empty()) refuse(setting.place, "name a key, such as inflow.1.factor");
  set_in(scenario, path, setting);
}

}  // namespace flood
