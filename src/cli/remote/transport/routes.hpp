// The ways to one host's relay: through its block's hubs or Slurm step, or by a login of its own.
#pragma once

#include <algorithm>

#include "cli/remote/transport/login.hpp"
#include "model/codec.hpp"

namespace polder::remote {

struct Route {
  // Starts the relay, from the hub if there is one, and is empty if that is the same host. For a
  // Slurm trunk it names the node.
  Words relay;
  std::string trunk;  // names the way to a block, which all its callers share. Empty for none
  Words holder;       // the arguments of the `polder` that holds that trunk
  POLDER_FIELDS(relay, trunk, holder)
};

// A round tries the routes in turn, until the host is heard. The last needs no other host.
class Routes {
 public:
  static constexpr unsigned kRoundsToStart = 3;  // a busy sshd drops some logins

  explicit Routes(std::vector<Route> routes) : routes_(std::move(routes)) {}

  const Route& next() const { return routes_.at(place_); }
  bool is_between_rounds() const { return place_ == 0; }
  unsigned rounds() const { return rounds_; }

  // A hub whose call has broken off may be dead, so the others come first.
  void end_call(bool was_heard) {
    const auto used = routes_.begin() + place_;
    const bool is_last = used + 1 == routes_.end();
    if (was_heard && !is_last) std::rotate(routes_.begin(), used + 1, routes_.end() - 1);
    place_ = was_heard || is_last ? 0 : place_ + 1;
    rounds_ += is_between_rounds();
  }

  // The next round has only the last route.
  void skip_hubs() { place_ = routes_.size() - 1; }

 private:
  std::vector<Route> routes_;
  unsigned place_ = 0;
  unsigned rounds_ = 0;
};

}  // namespace polder::remote
