#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model/store.hpp"
#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

struct AgentOptions {
  Settings settings;
  std::vector<std::string> program;  // with its arguments
  Member member;                     // without an id, which is new each time the agent volunteers
  bool standby = false;
  std::vector<std::string> join;  // empty if this agent is the whole job
  std::vector<std::string> hints;
  std::filesystem::path key_file;
  std::filesystem::path directory;
  // Only under a launcher: where the history goes. With `--local` it holds every machine's own
  // directory, and over ssh or Slurm it is this machine's.
  std::optional<std::filesystem::path> job_directory;
  unsigned resume_attempts = 0;
  std::filesystem::path archive;         // empty for none
  std::vector<std::string> unprotected;  // as for is_unprotected()
  bool is_resume_attempt = false;        // so no user has just started it
  // These two are only hints, from a list of all hosts. See store::block_of.
  std::optional<std::size_t> host_number;
  std::vector<std::string> block;  // its first machines are enough
  std::set<StoreId> ended_stores;  // whose runs this agent has seen end
};

}  // namespace polder
