#include "input/statements.hpp"

#include "input/earlier_texts.hpp"
#include "input/map_units.hpp"
#include "input/terrain.hpp"

namespace flood {
namespace {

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
// and announces any change. A live file may be half written, so it is not read here. It is trusted
// in that way if the job is of a release that went by the labels, and asked for no statements.
void Statements::add(const SeriesFile& file, const Quantity& quantity,
                     const std::string& scenario_zone, double from) {
  const auto rows = [&quantity, from](const SeriesFile& stated) {
    const Series series = read_series(stated, quantity, from, from);
    return std::pair(series.times, series.values);
  };
  const auto compare = [&](const char* statement, const SeriesFile& without, bool is_default) {
    const Key key(file.as_written, statement);
    is_idle_.emplace(key, [=] {
      if (file.is_live) return is_default;
      const auto plain = attempt(rows, without);
      return !plain || plain == attempt(rows, file);
    });
    is_needed_.emplace(key, [=] { return file.is_live || !attempt(rows, without); });
    if (file.is_live) of_live_series_.insert(key);
  };
  compare("unit", with(file, &SeriesFile::unit, {}), file.unit.value_or(1) == 1);
  compare("time_unit", with(file, &SeriesFile::time_unit, {}), file.time_unit.value_or(1) == 1);
  compare("time_zone",
          with(with(file, &SeriesFile::has_own_zone, false), &SeriesFile::time_zone, scenario_zone),
          scenario_zone.empty() || file.time_zone == scenario_zone);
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

bool Statements::had_text(const toml::table& scenario, bool is_taken_over,
                          const std::function<bool(const std::string&)>& is_saved) const {
  const auto origin_of = [&](const std::string& file, const std::string& statement) {
    const Key key(file, statement);
    const auto [first, end] = is_idle_.equal_range(key);
    const bool may_be_new =
        (is_taken_over && of_live_series_.contains(key)) ||
        (first != end && std::all_of(first, end, [](const auto& one) { return one.second(); }));
    if (!may_be_new) return Origin::kOld;
    return is_needed_.contains(key) && is_needed_.at(key)() ? Origin::kLikelyNew : Origin::kUnknown;
  };
  if (any_earlier_text(scenario, origin_of, is_saved)) return true;
  // To say that a river is braided only lifts a check.
  toml::table plain = scenario;
  if (toml::array* const outflows = plain["outflow"].as_array()) {
    outflows->for_each([](toml::table& outflow) { outflow.erase("braided"); });
  }
  return plain != scenario && any_earlier_text(plain, origin_of, is_saved);
}

}  // namespace flood
