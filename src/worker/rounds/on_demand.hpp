// Serves reads of what a round of the job has not published, from this worker's own memory,
// whenever it waits for its agent. No replay can count on that, so readers keep what they get as
// observed values. See journal/reads-on-demand.md.
//
// A round *withholds* the arrays that are open on demand, and this publishes them *late* if the
// superstep proves to be long. Fields are published only where another pod may outlast this one.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/connection/agent_connection.hpp"
#include "worker/fields/fields.hpp"

namespace polder::worker {

class OnDemand {
 public:
  OnDemand(AgentConnection& agent, Catalog& catalog, Fields& fields, core::ReadKinds kinds);

  // For each round of the job, in this order. `show` comes once the cells have that round's values.
  // The first returns how many bytes the round withholds, or 0 if it is to publish all.
  std::uint64_t plan_round(bool must_publish);
  void withdraw();
  void show(Round round, bool is_new_for_fields);

  void publish_late();  // before cells change in a way that they do not remember

  bool has_withheld_arrays() const { return shown_.is_withheld && !arrays().empty(); }
  bool has_partner() const;  // that answers other pods in this worker's place

  void save(Snapshot& state) const;
  void restore(const Snapshot& state);

 private:
  struct Shown {
    Round round{};
    Round fields_since{};  // they were the same in all rounds from this one on
    bool is_withheld = false;
    POLDER_FIELDS(round, fields_since, is_withheld)
  };

  std::vector<SharedArray*> arrays() const;
  void answer_waiting();
  Blob cells_for(const to_worker::Demand& demand);
  const Chain& freeze(SharedArray& array);

  AgentConnection& agent_;
  Catalog& catalog_;
  Fields& fields_;
  core::ReadKinds kinds_;
  Shown shown_;
  bool is_withdrawn_ = true;
  bool will_withhold_ = false;
  bool has_published_late_ = false;
  std::map<core::ArrayId, Chain> frozen_;   // arrays whose tiles no longer remember the round
  std::vector<to_worker::Demand> waiting_;  // of readers that were through a boundary sooner
};

}  // namespace polder::worker
