// Who logs in to whom. The hosts are cut into blocks. The launching machine logs in to one host of
// each, its hub, and that to the others. Under Slurm, each block has one step.
#pragma once

#include <map>

#include "cli/remote/fleet.hpp"
#include "cli/remote/transport/routes.hpp"

namespace polder::remote {

// Of so many hosts or machines.
std::size_t block_size_for(std::size_t count, unsigned logins = 0);

class LaunchTree {
 public:
  LaunchTree(const RunOptions& options, const Fleet& fleet);

  std::vector<Route> routes_to(const std::string& host) const;

 private:
  void share_out_steps(const Fleet& fleet, std::size_t most_nodes);
  std::vector<Route> routes_over_slurm(const Host& node) const;
  Route through(std::size_t hub, std::size_t host) const;

  std::string ssh_;
  bool uses_slurm_;
  std::string name_;
  std::vector<Host> hosts_;
  std::vector<std::size_t> agents_;  // by host
  std::map<std::string, std::size_t> places_;
  std::size_t block_size_;
  std::vector<std::vector<Host>> steps_;
  std::map<std::string, std::size_t> step_of_;
};

}  // namespace polder::remote
