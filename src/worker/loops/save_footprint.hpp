// Gives each save a footprint of what the program does next, up to its next boundary or
// observation. A worker that starts from the save must do the same. So a lost variable shows after
// a stop or a drain too, which leave no finished superstep to compare. See
// journal/footprints-in-saves.md.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/connection/agent_connection.hpp"
#include "worker/fingerprint.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

class SaveFootprint {
 public:
  SaveFootprint(AgentConnection& agent, Catalog& catalog, LoopStack& loops)
      : agent_(agent), catalog_(catalog), loops_(loops) {}

  void count_superstep();
  void begin_after(from_worker::Saved& saved);  // before that is sent
  void begin_replay(const Snapshot& state);     // of the save that the program has come back to

  // What the program hands to Polder. These cost nothing unless a footprint is under way.
  void note_writes(const SharedArray& array, Bytes where, Bytes values) {
    if (is_open_) note("array", array.name(), array.element(), {where, values});
  }
  void note_writes(const std::string& field, const core::Element& element, Bytes where,
                   Bytes values) {
    if (is_open_) note("field", field, element, {where, values});
  }
  void note_messages(const PrivateBytes& mailbox, int rank, Bytes values) {
    if (is_open_)
      note("mailbox", mailbox.name(), mailbox.element(), {core::bytes_of(rank), values});
  }
  void note_line(std::string_view line) {
    if (is_open_) digests_["its printed lines"] += mix(0, line);
  }

  // One of these ends it, before the agent hears anything that must follow the save. They differ in
  // which cells of the open views have been set. They throw UsageError if a replay differs.
  void end_before_boundary();
  void end_before_arriving(Level level);
  void end_before_observing();

 private:
  using Digests = std::map<std::string, std::uint64_t>;  // by subject, such as "array 'heat'"

  // As a save holds it.
  struct Stored {
    std::uint64_t run = 0;
    std::uint64_t facts = 0;
    Digests digests;
    POLDER_FIELDS(run, facts, digests)
  };

  std::uint64_t facts() const;
  void note(std::string_view kind, const std::string& name, const core::Element& element,
            std::initializer_list<Bytes> parts);
  void note_cells(SharedArray& array, const Box3& box);
  void end();
  void compare(const Stored& first) const;

  AgentConnection& agent_;
  Catalog& catalog_;
  LoopStack& loops_;
  bool is_open_ = false;
  Digests digests_;
  std::string subject_;             // kept for its capacity
  std::optional<Stored> expected_;  // in a replay
  Time superstep_began_ = Time::clock::now();
  Duration longest_superstep_{};  // since the last save
};

}  // namespace polder::worker
