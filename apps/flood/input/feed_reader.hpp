#pragma once

#include <filesystem>

#include "core/problem.hpp"
#include "input/adjustment.hpp"
#include "input/forcing_record.hpp"
#include "input/raster_file.hpp"
#include "input/section.hpp"
#include "input/series_file.hpp"
#include "input/statements.hpp"

namespace flood {

// Throws InputError unless `level` is a water level in metres.
void check_level(double level, const std::string& place);

// Reads a scenario's series, and makes a feed of each that comes from a file.
class FeedReader {
 public:
  // The problem must have its start time and its duration, and outlive this. With a `record` of an
  // earlier run, the feeds give what that run took, and their own files are not read.
  FeedReader(const Section& top, Problem& problem, double datum,
             const std::filesystem::path& record, Statements& statements);

  // In the model's units. A live or recorded one is zero until the run has looked at its feeds.
  Series series(const Section& section, const Quantity& quantity,
                const Adjustment& adjustment = {});

  // Of live grids. Returns its number.
  std::size_t add_grids(Feed feed, const RasterFile& file);

  void finish() const;  // once all have been added

 private:
  std::size_t add(Feed feed);
  void add_duration();
  const Series& rows_of(const SeriesFile& file, const Quantity& quantity);
  void replay_series(Feed& feed, const Quantity& quantity, const std::string& place) const;
  const ForcingRecord::Taken& recorded(const Feed& feed) const;

  const Section& top_;
  Problem& problem_;
  double datum_;
  std::filesystem::path record_;
  Statements& statements_;
  std::unique_ptr<const ForcingRecord> recorded_;
  bool is_longer_ = false;  // than the run of that record
  std::map<std::filesystem::path, bool> is_live_;
  using Reading = std::tuple<std::string, std::string_view, decltype(SeriesFile::statements)>;
  std::map<Reading, Series> rows_;
};

}  // namespace flood
