// Tells a file that the job has removed from one that somebody else has deleted, by the last that
// was heard of its name.
#pragma once

#include <filesystem>

#include "files/results/place.hpp"
#include "os/files/time_stamps.hpp"

namespace polder::results {

// A worker's write or removal.
struct Deed {
  Place place;
  MachineId machine{};
  std::uint64_t start = 0;  // as in write_notice::Page
  FileTime heard;
  POLDER_FIELDS(place, machine, start, heard)
};

struct Fates {
  using Deeds = std::map<std::string, Deed>;  // by real path

  Deeds writes;
  Deeds removals;  // a folder's stands for all that was in it

  static void add(Deeds& deeds, const std::string& path, const Deed& deed);  // keeps the later
  void add(const Fates& other);

  // One that may have come after that write, or null.
  const Deed* removal_of(std::string_view path, const Deed& write) const;
  // A removal is kept for the writes whose notices are still on their way. Those of a run without
  // `--collect` come whenever their host is back, so only removals of `run` grow old.
  void forget_old_removals(std::uint64_t run);
  // For a run without `--collect`, which may make and remove new names for days.
  void forget_removed_writes();

  bool empty() const { return writes.empty() && removals.empty(); }
  POLDER_FIELDS(writes, removals)
};

}  // namespace polder::results
