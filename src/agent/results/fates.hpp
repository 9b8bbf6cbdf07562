// Tells a file that the job has removed from one that somebody else has deleted, by the last that
// was heard of its name.
#pragma once

#include <filesystem>

#include "agent/results/place.hpp"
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

  // Whether a removal may have come after that write.
  bool has_removed(std::string_view path, const Deed& write) const;
  // A removal is kept only for the writes whose notices are still on their way. That of the
  // collected folder stays, as it may stand for a tool that is still at work.
  void forget_old_removals(const std::string& collected);

  bool empty() const { return writes.empty() && removals.empty(); }
  POLDER_FIELDS(writes, removals)
};

}  // namespace polder::results
