#include "input/statements.hpp"

#include <set>
#include <sstream>

#include "input/map_units.hpp"
#include "input/terrain.hpp"

namespace flood {
namespace {

constexpr std::size_t kMostTexts = 5000;

// Nothing if the file is refused.
template <class Read, class File>
auto attempt(const Read& read, const File& file) -> std::optional<decltype(read(file))> try {
  return read(file);
} catch (const InputError&) {
  return std::nullopt;
}

template <class File, class Value>
File with(File file, Value File::*member, const std::type_identity_t<Value>& value) {
  file.*member = value;
  return file;
}

bool marks_nothing(const RasterFile& file) { return !file.nodata || file.nodata->empty(); }

// Calls `visit` with the scenario changed in each way that drops one statement, and then undoes it.
void drop_each(toml::node& node, const auto& may_drop, const auto& visit) {
  if (toml::array* array = node.as_array()) {
    for (toml::node& element : *array) drop_each(element, may_drop, visit);
  }
  toml::table* table = node.as_table();
  if (table == nullptr) return;
  std::vector<std::string> keys;
  for (const auto& [key, value] : *table) keys.emplace_back(key.str());
  for (const std::string& key : keys) {
    if (!(*table)[key]["file"]) {
      drop_each(*table->get(key), may_drop, visit);
      continue;
    }
    const toml::table stated = *(*table)[key].as_table();
    const std::string file = stated["file"].value_or("");
    for (const auto& [name, value] : stated) {
      if (!may_drop({file, std::string(name.str())})) continue;
      (*table)[key].as_table()->erase(name.str());
      visit();
      table->insert_or_assign(key, stated);
    }
    if (stated.size() > 1) continue;
    table->insert_or_assign(key, file);
    visit();
    table->insert_or_assign(key, stated);
  }
}

}  // namespace

// The scenario's fingerprint already has each raster's place, and the size of its heights.
void Statements::add(const std::shared_ptr<const Raster>& raster, Raster::Holds holds) {
  const std::string& name = raster->file().as_written;
  is_idle_.emplace(Key(name, "nodata"), [=] {
    return raster->doubts_zero() ? raster->file().nodata == std::vector{0.0}
                                 : marks_nothing(raster->file());
  });
  is_idle_.emplace(Key(name, "unit"), [=] {
    if (holds != Raster::Holds::kRates) return true;
    const Raster plain(with(raster->file(), &RasterFile::unit, {}), holds);
    return attempt(infiltration_unit, plain) == infiltration_unit(*raster);
  });
  is_idle_.emplace(Key(name, "crs"), [=] {
    const auto map_unit = [&](const RasterFile& file) {
      return place_on_ground(Raster(file, holds)).metres_per_unit;
    };
    if (holds != Raster::Holds::kHeights) return true;
    const auto plain = attempt(map_unit, with(raster->file(), &RasterFile::crs, ""));
    return !plain || plain == map_unit(raster->file());
  });
}

// Where only the statement lets the file be read, the run compares its rows with those that it has,
// and announces any change. A live file may be half written, so it is not read here.
void Statements::add(const SeriesFile& file, const Quantity& quantity,
                     const std::string& scenario_zone, double from) {
  const auto rows = [&quantity, from](const SeriesFile& stated) {
    const Series series = read_series(stated, quantity, from, from);
    return std::pair(series.times, series.values);
  };
  const auto reads_as = [=](const SeriesFile& other) {
    const auto plain = attempt(rows, other);
    return !plain || plain == attempt(rows, file);
  };
  is_idle_.emplace(Key(file.as_written, "unit"), [=] {
    return file.is_live ? file.unit.value_or(1) == 1 : reads_as(with(file, &SeriesFile::unit, {}));
  });
  is_idle_.emplace(Key(file.as_written, "time_unit"), [=] {
    return file.is_live ? file.time_unit.value_or(1) == 1
                        : reads_as(with(file, &SeriesFile::time_unit, {}));
  });
  is_idle_.emplace(Key(file.as_written, "time_zone"), [=] {
    const SeriesFile plain = with(file, &SeriesFile::has_own_zone, false);
    return file.is_live ? scenario_zone.empty() || file.time_zone == scenario_zone
                        : reads_as(with(plain, &SeriesFile::time_zone, scenario_zone));
  });
}

// Before it asked, the model took a rate to hold after its time, and a long interval for a gap.
void Statements::add(const RainFile& file, const std::string& terrain_crs,
                     const RainReading& reading) {
  const auto compare = [&](const char* key, const RainFile& plain, const RainFile& assumed) {
    is_idle_.emplace(Key(file.raster.as_written, key), [=] {
      const auto before = attempt(reading, plain);
      return (before ? before : attempt(reading, assumed)) == reading(file);
    });
  };
  is_idle_.emplace(Key(file.raster.as_written, "nodata"),
                   [=] { return marks_nothing(file.raster); });
  add_time_unit(file.raster, file.is_live);
  const RainFile without_unit = with(file, &RainFile::unit, "");
  compare("unit", without_unit, without_unit);
  const auto in = [&](const std::string& crs) {
    return with(file, &RainFile::raster, with(file.raster, &RasterFile::crs, crs));
  };
  compare("crs", in(""), in(terrain_crs));
  compare("period", with(file, &RainFile::period, {}),
          with(file, &RainFile::period, RainFile::Period::kAfter));
  compare("spacing", with(file, &RainFile::is_uneven, {}), with(file, &RainFile::is_uneven, false));
}

void Statements::add_harmless(const RasterFile& file, const char* statement) {
  is_idle_.emplace(Key(file.as_written, statement), [] { return true; });
}

// The fingerprint lacks a live file's times. Those with no date were counted from the start.
void Statements::add_time_unit(const RasterFile& grids, bool is_live) {
  if (!is_live || grids.time_unit.find("since") == std::string::npos)
    add_harmless(grids, "time_unit");
}

std::vector<std::string> Statements::earlier_texts(const toml::table& scenario) const {
  std::map<Key, bool> verdicts;
  const auto may_drop = [&](const Key& key) {
    const auto [first, end] = is_idle_.equal_range(key);
    const auto [verdict, is_new] = verdicts.try_emplace(key);
    if (is_new && first != end) {
      verdict->second = std::all_of(first, end, [](const auto& one) { return one.second(); });
    }
    return verdict->second;
  };
  std::vector texts{(std::ostringstream() << scenario).str()};
  std::set<std::string> seen;
  for (std::size_t next = 0; next < texts.size() && texts.size() < kMostTexts; ++next) {
    toml::table table = toml::parse(texts[next]);
    drop_each(table, may_drop, [&] {
      const std::string text = (std::ostringstream() << table).str();
      if (seen.insert(text).second) texts.push_back(text);
    });
  }
  return texts;
}

}  // namespace flood
