// When the job could have changed a file with no new notice: while it had the file open, or ran a
// tool that is not heard. Any other such change is foreign: see journal/foreign-changes.md.
#pragma once

#include <map>
#include <set>

#include "model/ids.hpp"
#include "os/files/folder_listing.hpp"

namespace polder::results {

// Each lasts from a tool's start to its worker's next boundary, by the host's clock.
struct ToolRuns {
  static constexpr FileTime kNotOver = FileTime::max() - std::chrono::years(1);

  std::map<FileTime, FileTime> ends;  // by their starts

  void add(const ToolRuns& other);
  bool may_have_made(const FileStamp& stamp, std::chrono::nanoseconds least_lead,
                     std::chrono::nanoseconds most_lead) const;

  bool operator==(const ToolRuns&) const = default;
  POLDER_FIELDS(ends)
};

// What agents have heard since the last update.
struct Custody {
  using Times = std::map<std::string, FileTime>;  // by real path

  Times opened;  // zero if only its seal is new
  Times edited;  // opened for more than appends
  Times closed;  // when a seal found that the file had no writer
  ToolRuns tools;

  void add(const Custody& other);
  bool was_closed_last(const ListedFile& file) const;
  bool speaks_of(const ListedFile& file) const;
  bool was_edited(const ListedFile& file) const;

  POLDER_FIELDS(opened, edited, closed, tools)
};

// What one update passes on to the next.
struct Handover {
  std::set<std::string> open;     // for writing, so it has not arrived
  std::set<std::string> logs;     // those of them whose writers only append
  Custody::Times cut;             // when a log was first found to have lost bytes
  std::set<std::string> doubted;  // sent with a broken seal, which the next notice must explain
  ToolRuns tools;

  bool operator==(const Handover&) const = default;
  POLDER_FIELDS(open, logs, cut, doubted, tools)
};

}  // namespace polder::results
