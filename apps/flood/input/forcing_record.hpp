// A run's forcing_used.csv. All calls throw InputError.
#pragma once

#include <filesystem>
#include <map>

#include "core/feed.hpp"

namespace flood {

// As Feed::source has it.
std::string source_of(std::string_view key, const std::map<std::string, std::string>& statements);

class ForcingRecord {
 public:
  explicit ForcingRecord(const std::filesystem::path& path);

  const std::vector<FeedRow>& rows() const { return rows_; }

  // A feed as the run had it.
  struct Taken {
    std::string name;
    std::optional<std::string> source;  // releases up to 0.4.0 recorded only the name
    double factor = 1;
    double offset = 0;
    std::map<double, Series> updates;  // by when they were taken

    Series by(double time) const;  // the rows in force
  };

  // What stands for a scenario's feed of that number.
  const Taken& find(const Feed& feed, std::size_t number, double start_time) const;
  // A record without sources goes by numbers, so it needs a scenario with as many feeds.
  void check_count(std::size_t feeds) const;

 private:
  std::string path_;
  std::vector<FeedRow> rows_;
  std::map<std::uint64_t, Taken> feeds_;
};

}  // namespace flood
