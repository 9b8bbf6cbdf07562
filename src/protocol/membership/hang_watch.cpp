#include "protocol/membership/hang_watch.hpp"

#include <bit>

namespace polder {
namespace {

constexpr Duration kLookGap = 3 * kHeartbeat;
constexpr Duration kTimeToExamine = 2s;
constexpr int kFarLonger = 10;

bool is_in_a_round(const SeatWorkers& workers, const Shape& shape) {
  bool any = false;
  for (const Level level : shape.levels()) any = any || workers.exchange(level).outstanding();
  return any;
}

// In steps so coarse that a change is worth telling the whole job.
void note_length(Duration stretch, Duration& longest) {
  if (stretch < 1s) return;
  const auto whole_seconds = static_cast<std::uint32_t>(stretch / 1s);
  longest = std::max<Duration>(longest, 1s * std::bit_ceil(whole_seconds));
}

}  // namespace

void HangWatch::think(const Orders& orders) {
  const Settings& settings = context_.settings;
  if (!settings.hung_after || !settings.protect || !looking_.allows(context_.now, kLookGap)) return;
  has_an_idle_seat_ = has_a_second_try_ = false;
  for (const auto& [seat, workers] : sources_.seats) {
    if (!workers.is_started()) continue;
    const std::optional<Rank> busy = find_busy_worker(seat, workers);
    has_an_idle_seat_ = has_an_idle_seat_ || !busy;
    const Stretch fresh{workers.spread().slowest.ordinal(), context_.now};
    Stretch& stretch = stretches_.try_emplace(seat, fresh).first->second;
    // A command runs to its end whatever becomes of its worker, so a second try would only wait.
    if (stretch.signs_of_life != workers.signs_of_life())
      stretch = {stretch.ordinal, context_.now, stretch.is_the_start, {}, workers.signs_of_life()};
    // Loading may take minutes, and says nothing of a superstep.
    JobDecisions& decisions = context_.decisions;
    Duration& longest = stretch.is_the_start ? decisions.longest_start : decisions.longest_step;
    if (!busy || stretch.ordinal != fresh.ordinal) {
      // If it still waits in the same round, its readers have only stopped asking.
      if (stretch.ordinal != fresh.ordinal || !is_in_a_round(workers, settings.shape))
        note_length(context_.now - stretch.began, longest);
      stretch = {fresh.ordinal,
                 context_.now,
                 stretch.is_the_start && stretch.ordinal == fresh.ordinal,
                 {},
                 stretch.signs_of_life};
      continue;
    }
    const Position& position = workers.position_of(*busy);
    if (triage_.is_second_try(position)) {
      has_a_second_try_ = true;
      stretch.is_the_start = false;  // or the next superstep of this length would be ended too
      continue;
    }
    const bool is_awaited =
        orders.has_an_idle_seat || is_anybody_beyond(position) || owes_cells(*busy, workers);
    const Duration awaited =
        stretch.awaited.held(context_.now, is_awaited && !orders.has_a_second_try);
    const Duration peers_took = context_.now - stretch.began - awaited;
    const Duration usual = std::max({peers_took, longest, decisions.longest_step});
    const Duration limit = std::max(*settings.hung_after, kFarLonger * usual);
    if (awaited <= limit - std::min(kTimeToExamine, limit / 2) || context_.is_excused()) continue;
    if (std::exchange(stretch.examined, busy) != busy) {
      context_.emit(effect::ExamineWorker{*busy});
    } else if (awaited > limit) {
      triage_.note_hang(*busy, position, awaited);
    }
  }
}

// One that has arrived at a round may compute on, but must answer reads once it waits.
std::optional<Rank> HangWatch::find_busy_worker(Seat seat, const SeatWorkers& workers) const {
  if (workers.condition().done) return std::nullopt;
  const bool has_arrived = is_in_a_round(workers, context_.settings.shape);
  const std::uint64_t slowest = workers.spread().slowest.ordinal();
  for (const Rank rank : context_.seating.ranks(seat)) {
    if (workers.has_ended(rank) || sources_.reads.holds_up(rank) || sources_.causes.holds_up(rank))
      continue;
    const Position& position = workers.position_of(rank);
    if ((!has_arrived && position.ordinal() == slowest) ||
        sources_.read_server.awaits(rank, position.levels.back().sent) || owes_cells(rank, workers))
      return rank;
  }
  return std::nullopt;
}

bool HangWatch::owes_cells(Rank rank, const SeatWorkers& workers) const {
  bool any = false;
  for (const Level level : context_.settings.shape.levels())
    any =
        any || sources_.read_server.awaits_cells(rank, level, workers.exchange(level).delivered());
  return any;
}

// Another pod counts only once all of its workers wait.
bool HangWatch::is_anybody_beyond(const Position& position) const {
  const Shape& shape = context_.settings.shape;
  const Summary& own = sources_.pods.own();
  if (shape.sizes.back() > 1 && own.spread.fastest.ordinal() > position.ordinal()) return true;
  return std::ranges::any_of(sources_.pods.summaries(), [&](const Summary& other) {
    const Position& slowest = other.spread.slowest;
    if (other.pod == own.pod || slowest.levels.empty()) return false;
    for (const Level level : shape.levels()) {
      if (shape.pods(level, own.pod).contains(other.pod) &&
          slowest[level].sent > position[level].sent)
        return true;
    }
    return other.standing.condition.done;
  });
}

}  // namespace polder
