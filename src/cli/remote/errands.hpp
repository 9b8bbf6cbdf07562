// Turns a launcher's options into an errand for each of its stand-ins, for one run.
#pragma once

#include "cli/remote/fleet.hpp"
#include "cli/remote/stand_in.hpp"

namespace polder::remote {

class Errands {
 public:
  // Makes the run's key, and marks the collected folder for as long as it exists.
  Errands(const RunOptions& options, const Settings& settings, const Fleet& fleet);
  ~Errands();

  Errand first(std::size_t berth) const;

  // For a lost agent's successor. The founders may be gone by now, so it gets other addresses too.
  Errand again(std::size_t berth, const std::vector<std::string>& hints) const;

  // The first berths hold the founders.
  std::size_t founder_count() const { return founders_.size(); }

 private:
  Errand make(const Berth& berth, Settings settings, bool standby) const;
  std::uint16_t port_of(const Berth& berth) const;

  const RunOptions& options_;
  const Settings& settings_;
  const Fleet& fleet_;
  Time began_ = std::chrono::steady_clock::now();
  Order common_;
  std::vector<std::string> founders_;
  bool spans_hosts_ = false;  // so that a loopback address is of no use
};

}  // namespace polder::remote
