// Fleets that shrink: some hosts stay away from a resume.
#pragma once

#include "check/ledger.hpp"

namespace polder::sim {

// Also checks that a resume takes what is left. A blank host brings no save and no vote, so a job
// that would not resume without some must not resume with them either.
class Shortages : public Observer {
 public:
  Shortages(World& world, const Ledger& ledger, std::uint64_t seed)
      : world_(world), ledger_(ledger), random_(seed) {}

  // Takes those that stay away from this run out of `hosts`, and returns them.
  std::vector<Host*> thin_out(std::vector<Host*>& hosts);
  bool is_short() const { return is_short_; }  // in this run

  void retire() { has_run_ = false; }  // once it no longer observes
  void note_fault() { was_only_short_of_blanks_ = false; }
  void on_commit(const StoreEntry& entry) override;

 private:
  World& world_;
  const Ledger& ledger_;
  Random random_;
  std::optional<JobId> job_;  // that ran last
  bool has_run_ = false;      // at the last try
  bool is_short_ = false;
  bool was_only_short_of_blanks_ = false;  // and had no plan
  bool must_not_resume_ = false;
};

}  // namespace polder::sim
