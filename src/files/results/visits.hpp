// When a job's workers were on a host in runs without `--collect`. Nobody knew then which folder to
// list, so only its time stamps show that a file may be a tool's from such a run.
#pragma once

#include "files/results/place.hpp"
#include "os/files/file_stamp.hpp"

namespace polder::results {

// A run, and a view of a pod in it.
using Visitor = std::pair<std::uint64_t, std::pair<Pod, ViewNumber>>;

// When workers may first have written in a folder, by that folder's clock.
using Arrivals = std::map<Visitor, FileTime>;

struct Visit {
  FileTime from = FileTime::max();
  FileTime until = FileTime::min();

  void include(FileTime time);
  POLDER_FIELDS(from, until)
};
using Visits = std::map<Visitor, Visit>;

// The open-ended place of a write at one of those times: the latest run and views that had a visit
// then. None if there was no visit.
std::optional<Place> place_at(const Visits& visits, std::initializer_list<FileTime> times);

// These keep the earlier of two.
void add_arrivals(Arrivals& arrivals, const Arrivals& more);
void add_arrivals(Arrivals& arrivals, const Visits& visits);

// A write at this host's time T gets a stamp from T + least to T + most.
struct ClockLead {
  Duration least{};
  Duration most{};
};

// Of the file system that holds that file or folder, which it touches.
ClockLead clock_lead_at(const std::filesystem::path& path);

}  // namespace polder::results
