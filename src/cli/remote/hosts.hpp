// The hosts that a job may use, and how to run a command on them. Mistakes throw UsageError.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model/ids.hpp"

namespace polder::remote {

struct Host {
  std::string name;
  std::string user;               // for ssh; empty for its default
  std::optional<unsigned> slots;  // how many workers it has cores for
  std::string address;            // how other hosts reach it; empty if not looked up
  std::optional<unsigned> gpus;   // for its Slurm steps to ask for
  std::optional<unsigned> part;   // of a heterogeneous Slurm job
  std::string rack;               // or zone. Empty if it is a failure domain by itself
  std::string slurm_address;      // how Slurm reaches it
  std::string slurm_job;          // that holds it, if that is not the launcher's

  const std::string& domain() const { return rack.empty() ? name : rack; }
  bool operator==(const Host&) const = default;
  POLDER_FIELDS(name, user, slots, address, gpus, part, rack, slurm_address, slurm_job)
};

std::vector<std::string> words_of(const std::string& text);

// As MPI launchers read them. `source` names the text in messages.
std::vector<Host> parse_host_file(std::string_view text, const std::string& source);
std::vector<Host> read_host_file(const std::filesystem::path& path);

// Runs that command of `polder` there. `ssh` has its options, separated by spaces.
std::vector<std::string> polder_over_ssh(const std::string& ssh, const Host& host,
                                         std::string_view subcommand);

// The host's real name, if ssh knows it under an alias.
std::string address_for_ssh(const std::string& ssh, const Host& host);

}  // namespace polder::remote
