// The part of a leader's orders that says where the pod saves next: when a save is due, when a log
// is filling up, and when ranks are about to move.
#pragma once

#include "protocol/leaders/pod_summaries.hpp"
#include "protocol/saves/save_point_picker.hpp"
#include "protocol/saves/save_timer.hpp"

namespace polder {

class SaveScheduler {
 public:
  // It follows the leader's orders and spread as they change.
  SaveScheduler(const Context& context, const PodSummaries& pod_summaries, Orders::Standing& orders,
                const Spread& spread)
      : context_(context), pod_summaries_(pod_summaries), orders_(orders), spread_(spread) {}

  void observe(bool waits);
  void think(const Burden& burden);

  SaveTimer& timer() { return timer_; }
  const SaveTimer& timer() const { return timer_; }

  // The oldest save that is on its way to count, or null.
  const Save* pending_save() const;

  // To move ranks without a rollback, the pod saves and goes no further. If that takes too long, a
  // move that is needed is made all the same. The time that it has `waited` for its turn counts.
  // So is one that is pressing, since its cause slows the save too.
  enum class Move { kNeeded, kWanted, kPressing };
  void set_moving(std::optional<Move> move, Duration waited = {});
  bool is_ready_to_move() const;  // of a pod that runs
  bool wants_line() const;

 private:
  void name_save();
  bool is_save_due() const;
  void detach_line(const Burden& burden);
  void relieve_logs();
  void park();

  const Context& context_;
  const PodSummaries& pod_summaries_;
  Orders::Standing& orders_;
  const Spread& spread_;
  SavePointPicker save_point_picker_{3 * kHeartbeat};
  SaveTimer timer_{context_, pod_summaries_.own().save_cost};
  std::uint64_t base_when_named_ = 0;  // its ordinal, as `save_at` was set
  std::optional<Move> move_;
  Time move_due_;
  Time full_ = context_.now;  // when memory last had no room for a save
};

}  // namespace polder
