#include "agent/results/custody.hpp"

#include <algorithm>

namespace polder::results {
namespace {

void keep_later(Custody::Times& times, const Custody::Times& more) {
  for (const auto& [path, time] : more) times[path] = std::max(times[path], time);
}

}  // namespace

void ToolRuns::add(const ToolRuns& other) {
  for (const auto& [start, end] : other.ends) {
    FileTime& known = ends.try_emplace(start, end).first->second;
    known = std::min(known, end);
  }
}

// A tool may have set the time of modification, and a chmod the time of change.
bool ToolRuns::may_have_made(const FileStamp& stamp, std::chrono::nanoseconds least_lead,
                             std::chrono::nanoseconds most_lead) const {
  return std::ranges::any_of(ends, [&](const auto& run) {
    const auto is_within = [&](FileTime time) {
      return run.first + least_lead - tick_of(time) <= time && time <= run.second + most_lead;
    };
    return is_within(stamp.changed) || is_within(stamp.modified);
  });
}

void Custody::add(const Custody& other) {
  keep_later(opened, other.opened);
  keep_later(closed, other.closed);
  tools.add(other.tools);
}

bool Custody::was_closed_last(const ListedFile& file) const {
  const auto closing = closed.find(file.real);
  const auto was_opened_since = [&](std::string_view path) {
    for (; path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
      const auto opening = opened.find(std::string(path));
      if (opening != opened.end() && opening->second > closing->second) return true;
    }
    return false;
  };
  return closing != closed.end() && !was_opened_since(file.real) &&
         std::ranges::none_of(file.links, was_opened_since);
}

}  // namespace polder::results
