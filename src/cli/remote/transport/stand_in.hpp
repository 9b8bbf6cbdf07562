// `polder stand-in`: represents one agent on another host. It holds a folder as a local agent
// would, keeps the agent's report there, prints its lines, and passes signals on. It outlives the
// launcher.
#pragma once

#include "cli/remote/transport/messages.hpp"
#include "cli/remote/transport/routes.hpp"

namespace polder::remote {

struct Assignment {
  std::string host;
  std::vector<Route> routes;
  Order order;
  std::string archive_folder;  // as the launcher sees it. Empty for none
  POLDER_FIELDS(host, routes, order, archive_folder)
};

// A stand-in's exit status.
enum class StandInExit : std::uint8_t {
  kEnded,       // the agent is gone, and all that it wrote has arrived
  kDrained,     // the same, and it left because the user said so
  kNotStarted,  // and the stand-in has said why
  kFilesLeft,   // the agent is gone and its lines have arrived, but some file could not be copied
  kIncomplete,  // some of what the agent wrote has not arrived
};

// For a stand-in that is then started on this directory.
void leave_assignment(const std::filesystem::path& directory, const Assignment& assignment);

// For the successor of a stand-in that was killed: it finds the same agent, and goes on where that
// one had got to. False if that one knew of no agent, or if the disk refuses.
bool leave_succession(const std::filesystem::path& directory, Assignment assignment);

// SIGUSR1 stops the job, SIGTERM drains the agent, and SIGUSR2 kills it.
int run_stand_in(const std::filesystem::path& directory);

}  // namespace polder::remote
