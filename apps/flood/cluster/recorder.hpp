#pragma once

#include <map>
#include <mutex>

#include "cluster/fields.hpp"
#include "core/clock.hpp"
#include "core/ledger.hpp"

namespace flood {

// Keeps what a forecast's results need beyond its water. All of it is in the stencil and in private
// state, so a rollback neither loses nor repeats a row, and none of it travels before the last
// step. Which worker counts a cell depends on the machines' speeds, so every total is exact in any
// order.
class Recorder {
 public:
  Recorder(polder::Job& job, const Problem& problem, const Fields& fields);

  // From any thread, for a slice's owned cells after `tick`. The second is for a tick that ends a
  // report, and reads the slice's water.
  void record(const Slice& slice, const Plane<const float>& depth, const Tick& tick,
              const Volumes& moved);
  void measure(const Slice& slice, const Tick& tick);

  // Moves what those have noted into private state. It comes from steps after the first `steps`.
  void settle(const polder::Step& step, Index steps);

  // Takes on what was recorded before this run's first step. `accounts` is by report.
  void adopt(const polder::Step& step, std::span<const Account> accounts,
             std::span<const GaugeEntry> entries);

  // Forgets what the steps after the clock's gave.
  void go_back(const polder::Step& step, const Clock& clock) const;

  // Writes the results. All workers call this, outside all loops.
  void deliver(polder::Job& job, const Results& results) const;

 private:
  struct Booking {
    Account account;
    std::size_t report = 0;
    Index after_steps = 0;
  };

  const Problem& problem_;
  const Fields& fields_;
  polder::List<Booking> bookings_;
  polder::List<GaugeEntry> gauge_entries_;
  polder::List<LineEntry> line_entries_;

  std::mutex mutex_;
  std::map<std::size_t, Account> new_accounts_;  // by report
  std::vector<GaugeEntry> new_entries_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::int64_t> new_flows_;  // by report and line
};

}  // namespace flood
