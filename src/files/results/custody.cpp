#include "files/results/custody.hpp"

#include <algorithm>

namespace polder::results {
namespace {

void keep_later(Custody::Times& times, const Custody::Times& more) {
  for (const auto& [path, time] : more) times[path] = std::max(times[path], time);
}

// For the file, or for a folder or a link on its way.
bool has_later(const Custody::Times& times, const ListedFile& file, FileTime than) {
  const auto has_one = [&](std::string_view path) {
    for (; path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
      const auto found = times.find(std::string(path));
      if (found != times.end() && found->second > than) return true;
    }
    return false;
  };
  return has_one(file.real) || std::ranges::any_of(file.links, has_one);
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
  keep_later(edited, other.edited);
  keep_later(closed, other.closed);
  tools.add(other.tools);
}

bool Custody::was_closed_last(const ListedFile& file) const {
  const auto closing = closed.find(file.real);
  return closing != closed.end() && !has_later(opened, file, closing->second);
}

bool Custody::speaks_of(const ListedFile& file) const {
  return has_later(opened, file, FileTime::min());
}

bool Custody::was_edited(const ListedFile& file) const { return has_later(edited, file, {}); }

}  // namespace polder::results
