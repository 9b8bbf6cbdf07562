#pragma once

#include <functional>
#include <memory>
#include <polder/polder.hpp>

#include "cluster/sheets.hpp"
#include "core/ledger.hpp"
#include "core/stepper.hpp"
#include "plan/partition.hpp"

namespace flood {

class Strip;

using OpenResults = std::function<std::unique_ptr<Results>()>;

// Keeps what a forecast's results need beyond its state. All of it is in arrays and private state,
// so a rollback neither loses nor repeats a row, and none of it travels before the last step.
class Recorder {
 public:
  Recorder(polder::Job& job, const Problem& problem, const std::vector<PodPlan>& pods);

  Peaks peaks(const polder::Step& step, std::span<const Window> changed) const;

  // After `tick` has been taken over `region`, which this worker owns.
  void record(const polder::Step& step, Stepper& stepper, const Water& water, const Tick& tick,
              const Region& region) const;

  // For a period of chosen time steps.
  void keep_start(const polder::Step& step, std::size_t next_report) const;
  void go_back(const polder::Step& step, std::size_t next_report) const;

  // Writes the results. All workers call this, outside all loops.
  void deliver(polder::Job& job, const Strip& strip, const OpenResults& open) const;

 private:
  const Problem& problem_;
  std::vector<Window> owned_;  // by rank
  Sheets peaks_;
  polder::Array<Account> accounts_;  // each worker has one for each report
  polder::List<GaugeEntry> gauge_entries_;
  std::optional<Sheets> peaks_at_start_;
  polder::State<Account> account_at_start_;  // for the next report
};

}  // namespace flood
