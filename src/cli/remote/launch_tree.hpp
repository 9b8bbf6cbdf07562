// Who logs in to whom. The hosts are cut into blocks. The launching machine logs in to one host of
// each, its hub, and that to the others.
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
  Words login(std::size_t host, std::string_view command) const;
  Route through(std::size_t hub, std::size_t host) const;

  std::string ssh_;
  bool uses_slurm_;
  std::string name_;  // that no other launch has
  std::vector<Host> hosts_;
  std::vector<std::size_t> agents_;  // by host
  std::map<std::string, std::size_t> places_;
  std::size_t block_size_;
};

}  // namespace polder::remote
