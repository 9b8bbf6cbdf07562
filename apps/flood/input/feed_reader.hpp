#pragma once

#include <filesystem>

#include "core/problem.hpp"
#include "input/adjustment.hpp"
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

  std::size_t add(Feed feed);  // returns its number

 private:
  const Section& top_;
  Problem& problem_;
  double datum_;
  std::filesystem::path record_;
  Statements& statements_;
  std::vector<FeedRow> recorded_;
  std::map<std::filesystem::path, bool> is_live_;
};

// A run's forcing_used.csv. Throws InputError.
std::vector<FeedRow> read_record(const std::filesystem::path& path);

}  // namespace flood
