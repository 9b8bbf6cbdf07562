#include "files/results/visits.hpp"

#include <fcntl.h>

#include <algorithm>

namespace polder::results {
namespace {

void add_arrival(Arrivals& arrivals, const Visitor& visitor, FileTime time) {
  FileTime& first = arrivals.try_emplace(visitor, time).first->second;
  first = std::min(first, time);
}

}  // namespace

void Visit::include(FileTime time) {
  from = std::min(from, time);
  until = std::max(until, time);
}

std::optional<Place> place_at(const Visits& visits, std::initializer_list<FileTime> times) {
  std::optional<Place> place;
  for (const auto& [visitor, visit] : visits) {
    const auto& [run, view] = visitor;
    for (const FileTime time : times) {
      if (time < visit.from || visit.until < time) continue;
      if (!place || place->run != run) place = {.run = run, .is_open_ended = true};
      place->views[view.first] = view.second;
    }
  }
  return place;
}

void add_arrivals(Arrivals& arrivals, const Arrivals& more) {
  for (const auto& [visitor, time] : more) add_arrival(arrivals, visitor, time);
}

void add_arrivals(Arrivals& arrivals, const Visits& visits) {
  for (const auto& [visitor, visit] : visits) add_arrival(arrivals, visitor, visit.from);
}

ClockLead clock_lead_at(const std::filesystem::path& path) {
  const FileTime before = FileTime::clock::now();
  ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
  const FileTime touched = fresh_stamp_of(path).value_or(FileStamp()).changed;
  return {touched - FileTime::clock::now() - tick_of(touched), touched - before + tick_of(touched)};
}

}  // namespace polder::results
