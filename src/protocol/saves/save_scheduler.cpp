#include "protocol/saves/save_scheduler.hpp"

#include <algorithm>

namespace polder {
namespace {

// A pod that finishes no superstep in this time is moved with a rollback, because a spot machine
// has only 30 s.
constexpr Duration kLongestParking = 15s;
constexpr Duration kShortestParking = 2s;
constexpr std::uint64_t kLineIsNear = 2;  // supersteps

}  // namespace

void SaveScheduler::observe(bool waits) {
  save_point_picker_.observe(context_.now, spread_.fastest);
  timer_.observe(spread_, waits);
}

void SaveScheduler::think(const Burden& burden) {
  if (!pod_summaries_.own().standing.has_room(context_.decisions)) full_ = context_.now;
  name_save();
  // With one level a line waits only for its lines to be printed, and no log could stand in for
  // that.
  if (context_.settings.shape.depth() > 1) detach_line(burden);
  relieve_logs();
  park();
  std::optional<SavePoint>& torn = orders_.torn;
  if (torn && (orders_.save_at == torn || orders_.relief_at.contains(*torn))) torn.reset();
}

void SaveScheduler::name_save() {
  const Level level = save_point_picker_.active_level();
  if (const std::optional<SavePoint> named = orders_.save_at) {
    const bool passed = spread_.slowest[named->level].superstep >= named->superstep;
    if (orders_.base.position[named->level].superstep >= named->superstep) {
      save_point_picker_.note_hit();
    } else if (ordinal(orders_.base) > base_when_named_ && !move_) {
      // A line came first, and so the workers have dropped the order. Some may have obeyed it, or
      // may yet, if it reached them just after the line.
      if (!passed && named->level == level) return;
      const bool all_may_save =
          named->level == kJobLevel || context_.save_interval(named->level) > 0;
      if ((passed || !all_may_save) && orders_.find(*named) == nullptr) orders_.torn = named;
    } else if (passed && orders_.find(*named) == nullptr) {
      save_point_picker_.note_miss();
      orders_.torn = named;
    } else if (passed || named->level == level || level == kJobLevel) {
      return;  // some workers may save there before they hear of another point
    }
    orders_.save_at.reset();
  }
  // With one level the pod is the job, and the root names its saves.
  if (context_.settings.shape.depth() > 1 && !is_ready_to_move() &&
      ((move_ && !wants_line()) || is_save_due())) {
    orders_.save_at = save_point_picker_.ahead(level, false);
    base_when_named_ = ordinal(orders_.base);
  }
}

bool SaveScheduler::is_save_due() const {
  const auto& fixed = context_.settings.save_every;
  if (fixed.upper_bound(kJobLevel) != fixed.end()) return false;
  const JobDecisions& decisions = context_.decisions;
  const Superstep named = decisions.next_line.superstep;
  const bool do_lines_come = named <= decisions.committed || named > job_superstep(orders_.base);
  // A line that is about to come is as good, and needs no log.
  if (save_point_picker_.active_level() == kJobLevel &&
      named > spread_.slowest[kJobLevel].superstep &&
      named <= save_point_picker_.ahead(kJobLevel, false).superstep + kLineIsNear) {
    return false;
  }
  // Memory has room for one save beside the base. The root has the first claim on it, for a line.
  return pending_save() == nullptr && context_.now - full_ > 2 * kHeartbeat &&
         timer_.is_due(pod_summaries_.save_interval(), do_lines_come);
}

// A line counts without a log once every pod has it, which is nearly always soon. If not, the pod
// copies its log too, and so never goes back further because another pod is slow.
void SaveScheduler::detach_line(const Burden& burden) {
  const JobDecisions& decisions = context_.decisions;
  const auto waits = [&](const Save& save) {
    return is_line(save) && ordinal(save) > ordinal(orders_.base) &&
           save.point.superstep > decisions.committed;
  };
  const Stock* own = orders_.save_at ? orders_.find(*orders_.save_at) : nullptr;
  orders_.detach.reset();
  // The next line waits for the pod's own save, and no other pod is known to have that one.
  if (own && waits(own->save) && own->save.point.superstep < decisions.next_line.superstep) {
    orders_.detach = own->save;
  } else if (!orders_.stock.empty() && waits(orders_.stock.back().save) &&
             timer_.is_tired_of_waiting(pod_summaries_.save_interval(), burden)) {
    orders_.detach = orders_.stock.back().save;
  }
}

const Save* SaveScheduler::pending_save() const {
  for (const Stock& stock : orders_.stock) {
    const Superstep superstep = stock.save.point.superstep;
    const bool named = !is_line(stock.save) || superstep == context_.decisions.next_line.superstep;
    if (named && ordinal(stock.save) > ordinal(orders_.base)) return &stock.save;
  }
  return nullptr;
}

// A log grows at the boundaries of its own level and of those outside it, and nobody knows which of
// them comes next. So the next of each is named. The job level's is a line, which the root names.
void SaveScheduler::relieve_logs() {
  Level pinned = kJobLevel;
  for (const Level level : context_.settings.shape.levels()) {
    const auto is_pressed = [&](const Summary& pod) {
      return pod.standing.condition.pressed == level;
    };
    if (std::ranges::any_of(pod_summaries_.group(level), is_pressed) &&
        spread_.slowest[level].passed > orders_.base.position[level].passed) {
      pinned = level;
    }
  }
  std::erase_if(orders_.relief_at, [&](SavePoint point) {
    return point.superstep <= spread_.slowest[point.level].superstep;
  });
  for (Level level{1}; level <= pinned; level = level + 1) {
    orders_.relief_at.insert({level, spread_.fastest[level].superstep + 1});
  }
}

void SaveScheduler::set_moving(std::optional<Move> move, Duration waited) {
  if (std::exchange(move_, move) == move) return;
  // A rollback costs about that much.
  const Duration longest =
      move == Move::kPressing ? pod_summaries_.save_interval() : kLongestParking - waited;
  move_due_ = context_.now + std::max(longest, kShortestParking);
  orders_.park_at.clear();
}

// A pod's own save holds its log, which the newcomer would have to fetch while the job waits.
bool SaveScheduler::wants_line() const {
  const bool can_wait =
      move_ == Move::kWanted && !timer_.has_long_supersteps(pod_summaries_.save_interval());
  return move_ && (save_point_picker_.active_level() == kJobLevel || can_wait);
}

void SaveScheduler::park() {
  if (!move_ || is_ready_to_move()) return;
  std::set<SavePoint> named{{kJobLevel, context_.decisions.next_line.superstep}};
  if (orders_.save_at) named.insert(*orders_.save_at);
  std::erase_if(named, [&](SavePoint point) {
    const bool ahead = spread_.fastest[point.level].superstep < point.superstep;
    return !ahead && !orders_.park_at.contains(point);
  });
  orders_.park_at = std::move(named);
}

bool SaveScheduler::is_ready_to_move() const {
  const bool is_overdue = move_ != Move::kWanted && context_.now > move_due_;
  SavePoint saved = orders_.base.point;
  if (saved.level == kDetached) saved.level = kJobLevel;
  return move_ && (orders_.park_at.contains(saved) || is_overdue);
}

}  // namespace polder
