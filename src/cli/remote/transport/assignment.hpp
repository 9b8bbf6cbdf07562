// What a launcher leaves in a machine's folder for its stand-in, and a stand-in for its successor.
#pragma once

#include "cli/remote/transport/order.hpp"
#include "cli/remote/transport/routes.hpp"

namespace polder::remote {

struct Assignment {
  std::string host;
  std::vector<Route> routes;
  Order order;
  std::string archive_folder;  // as the launcher sees it. Empty for none
  bool uses_slurm = false;
  Duration cut_off{};
  std::string slurm_job;  // as in Host
  POLDER_FIELDS(host, routes, order, archive_folder, uses_slurm, cut_off, slurm_job)
};

// How far a stand-in has got, for its successor. It is written in place, and never gets shorter.
struct Bookmark {
  std::string disk;
  bool is_apart = false;  // as in ResultsGreeting
  std::array<std::uint64_t, kStreamFiles.size()> offsets{};
  POLDER_FIELDS(disk, is_apart, offsets)
};

void leave_assignment(const std::filesystem::path& directory, const Assignment& assignment);

// For the successor of a stand-in that was killed: it finds the same agent, and goes on where that
// one had got to. False if that one knew of no agent, or if the disk refuses.
bool leave_succession(const std::filesystem::path& directory, Assignment assignment);

Assignment take_assignment(const std::filesystem::path& directory);

}  // namespace polder::remote
