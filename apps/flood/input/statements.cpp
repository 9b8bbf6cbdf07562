#include "input/statements.hpp"

#include <set>
#include <sstream>

namespace flood {
namespace {

constexpr std::size_t kMostTexts = 5000;

// Calls `visit` with the scenario changed in each way that drops one statement, and then undoes it.
void drop_each(toml::node& node, const auto& visit) {
  if (toml::array* array = node.as_array()) {
    for (toml::node& element : *array) drop_each(element, visit);
  }
  toml::table* table = node.as_table();
  if (table == nullptr) return;
  std::vector<std::string> keys;
  for (const auto& [key, value] : *table) keys.emplace_back(key.str());
  for (const std::string& key : keys) {
    if (!(*table)[key]["file"]) {
      drop_each(*table->get(key), visit);
      continue;
    }
    const toml::table stated = *(*table)[key].as_table();
    for (const char* name : {"time_zone", "unit", "period", "spacing", "nodata", "crs"}) {
      if (!stated.contains(name)) continue;
      (*table)[key].as_table()->erase(name);
      visit();
      table->insert_or_assign(key, stated);
    }
    if (stated.size() > 1) continue;
    table->insert_or_assign(key, stated["file"].value_or(""));
    visit();
    table->insert_or_assign(key, stated);
  }
}

}  // namespace

std::vector<std::string> texts_with_fewer_statements(const toml::table& scenario) {
  std::vector texts{(std::ostringstream() << scenario).str()};
  std::set<std::string> seen;
  for (std::size_t next = 0; next < texts.size() && texts.size() < kMostTexts; ++next) {
    toml::table table = toml::parse(texts[next]);
    drop_each(table, [&] {
      const std::string text = (std::ostringstream() << table).str();
      if (seen.insert(text).second) texts.push_back(text);
    });
  }
  return texts;
}

}  // namespace flood
