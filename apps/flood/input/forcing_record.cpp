#include "input/forcing_record.hpp"

#include <algorithm>

#include "input/refuse.hpp"
#include "input/text.hpp"

namespace flood {
namespace {

[[noreturn]] void refuse_row(const LineReader& lines) {
  refuse(lines.place(), "this row is not as the run wrote it");
}

// Without what a cell would need quotes for, or gets from them.
std::string bare(std::string_view text) {
  std::string rest(text);
  std::erase_if(rest, [](char letter) {
    return std::string_view(",;'\"\t\r\n").find(letter) != std::string_view::npos;
  });
  return rest;
}

}  // namespace

std::string source_of(std::string_view key, const std::map<std::string, std::string>& statements) {
  std::string source(key);
  for (const auto& [name, value] : statements) {
    if (name != "file" && name != "live") source += fmt::format(" {}={}", name, bare(value));
  }
  return source;
}

ForcingRecord::ForcingRecord(const std::filesystem::path& path) : path_(path) {
  LineReader lines(path);
  const std::string labels(lines.next().value_or(""));
  if (!labels.starts_with("taken_at,series,time,value"))
    refuse(path_, "this is not the forcing_used.csv of an earlier run");
  // The name may have commas, so the columns after it count from the end.
  constexpr std::size_t kName = 4;
  const std::size_t after_name = labels.find("source,factor,offset") == std::string::npos ? 0 : 3;
  while (const std::optional<std::string_view> line = lines.next()) {
    const std::vector<std::string_view> cells = split(*line, ",");
    if (cells.empty()) continue;
    const auto number = [&](std::size_t column) {
      const auto value = cells.size() > kName ? parse_number(cells[column]) : std::nullopt;
      if (!value) refuse_row(lines);
      return *value;
    };
    const FeedRow row{number(0), static_cast<std::uint64_t>(std::clamp(number(1), 0.0, 1e9)),
                      number(2), number(3)};
    rows_.push_back(row);
    Taken& feed = feeds_[row.feed];
    if (feed.updates.empty()) {
      if (cells.size() <= kName + after_name) refuse_row(lines);
      const std::size_t source = cells.size() - after_name;
      for (std::size_t part = kName; part < source; ++part) feed.name += bare(cells[part]);
      if (after_name > 0)
        feed = {feed.name, std::string(cells[source]), number(source + 1), number(source + 2)};
    }
    feed.updates[row.taken_at].times.push_back(row.time);
    feed.updates[row.taken_at].values.push_back(row.value);
  }
}

Series ForcingRecord::Taken::by(double time) const {
  Series series;
  for (const auto& [taken_at, rows] : updates) {
    if (taken_at > time) break;
    for (std::size_t row = 0; row < rows.times.size(); ++row)
      series.put(rows.times[row], rows.values[row]);
  }
  return series;
}

const ForcingRecord::Taken& ForcingRecord::find(const Feed& feed, std::size_t number,
                                                double start_time) const {
  // Those of one source differ only in their factors and offsets.
  const Taken* best = nullptr;
  int best_rank = -1;
  for (const auto& [its_number, taken] : feeds_) {
    if (taken.name != bare(feed.name) ||
        (taken.source ? *taken.source != feed.source : its_number != number))
      continue;
    const bool is_alike = taken.factor == feed.factor && taken.offset == feed.offset;
    if (const int rank = (is_alike ? 2 : 0) + (its_number == number ? 1 : 0); rank > best_rank) {
      best = &taken;
      best_rank = rank;
    }
  }
  if (!best || best->updates.begin()->first != start_time) {
    refuse(path_,
           "it has no {} at {:.12g} s, so it is of another scenario. It needs that as \"{}\". Name "
           "and state each file as that run did, or leave out --repeat.",
           feed.name, start_time, feed.source);
  }
  return *best;
}

void ForcingRecord::check_count(std::size_t feeds) const {
  if (feeds_.size() == feeds || feeds_.begin()->second.source) return;
  refuse(path_,
         "an earlier release wrote it, so only their order tells its series apart, and this "
         "scenario has fewer. Name all the files that that run did.");
}

}  // namespace flood
