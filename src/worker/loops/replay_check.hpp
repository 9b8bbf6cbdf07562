// Compares a replay with what this rank had computed before the rollback.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/connection/agent_connection.hpp"

namespace polder::worker {

// About ten times a second a worker leaves a footprint with its agent: digests of its arrays and
// states. After a rollback they come back, from that agent or from its partner, and the new worker
// must match them at the same positions. See journal/replay-checks.md.
class ReplayCheck {
 public:
  ReplayCheck(AgentConnection& agent, Catalog& catalog);

  // Call it at the end of each superstep. Throws UsageError if the replay differs.
  void pass(const Position& position, Level level);
  // A replay starts there, and a crash may be near.
  void note_save() { follows_save_ = true; }

 private:
  bool is_due(const Position& position);
  void leave(std::uint64_t ordinal);
  from_worker::Footprint take(std::uint64_t ordinal, bool is_whole);
  void add_shares(const Position& position, from_worker::Footprint& footprint);
  void compare(const from_worker::Footprint& before);

  AgentConnection& agent_;
  Catalog& catalog_;
  std::span<const from_worker::Footprint> ahead_;
  bool is_under_check_;  // of `polder check`, which wants all there is, at every superstep
  bool adds_shares_;
  bool follows_inner_step_ = false;
  std::size_t most_digests_;
  std::uint64_t stride_ = 1;  // in supersteps
  Time last_taken_ = Time::clock::now();
  Time whole_due_;
  bool follows_save_ = false;
};

}  // namespace polder::worker
