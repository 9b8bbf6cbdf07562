#include "protocol/membership/rank_mover.hpp"

#include <algorithm>

#include "protocol/membership/casualties.hpp"

namespace polder {
namespace {

constexpr std::size_t kMostRefitsThatCount = 6;

}  // namespace

void RankMover::think(const Save& base, bool has_printed_all) {
  std::optional<Change> change = needed_move();
  // Ranks that go back to a spare gain only speed, which a rollback would cost. But a pod that
  // lacks a domain cannot wait for its next save, unless it has promised a superstep its time.
  const bool cannot_wait = domains_ < kDomains && !has_hung_since(base, view_);
  const bool is_worth_a_rollback = change && (change->drained || cannot_wait);
  SaveScheduler::Move move =
      is_worth_a_rollback ? SaveScheduler::Move::kNeeded : SaveScheduler::Move::kWanted;
  const Duration waited =
      change && change->drained ? leader_.reports().of(*change->drained).draining_for : Duration();
  if (!change) change = wider_seating();
  if (!change) change = fitter_seating();
  if (!change) change = faster_seating();
  if (change && change->drained && change->swap && change->swap->is_for_its_link)
    move = SaveScheduler::Move::kPressing;
  leader_.scheduler().set_moving(change ? std::optional(move) : std::nullopt, waited);
  const bool is_ready = !leader_.is_running() || leader_.scheduler().is_ready_to_move();
  if (change && is_ready && has_printed_all) view_changer_.propose(*change, base);
}

std::optional<Change> RankMover::needed_move() {
  const std::vector<Member> asking = leader_.reports().draining_members();
  const bool doubled_up = machines_.size() < view_.seats.size();
  const bool is_urgent = !asking.empty() || domains_ < context_.copies_needed();
  if (doubled_up || !asking.empty()) view_changer_.scout(is_urgent ? kHeartbeat : 5 * kHeartbeat);
  const std::optional<Member> draining = drain_judge_.grant(asking, leader_.is_settled());
  const bool is_needed = draining || (doubled_up && view_changer_.would_seat_a_spare({}));
  if (!is_needed || !leader_.can_move()) return std::nullopt;
  return Change{.drained = draining};
}

// A pod on two domains gives a seat of a domain that it has twice to a spare from a third.
std::optional<Change> RankMover::wider_seating() {
  if (domains_ != kDomains - 1 || machines_.size() < kDomains || !context_.settings.protect)
    return std::nullopt;
  view_changer_.scout(10 * kHeartbeat);
  const auto is_doubled = [&](const Member& machine) {
    return std::ranges::count(machines_, machine.domain, &Member::domain) > 1;
  };
  const Change change{.drained = *std::find_if(machines_.rbegin(), machines_.rend(), is_doubled)};
  const bool helps = leader_.is_settled() && view_changer_.domains_after(change) > domains_;
  return widening_.held(context_.now, helps) > kDeference ? std::optional(change) : std::nullopt;
}

// An unfit machine stays a keeper only if no other seated one can be. The spares may be unfit too,
// so each machine that was found so makes the pod wait four times as long.
std::optional<Change> RankMover::fitter_seating() {
  const std::set<MachineId>& unfit = context_.roster->unfit_keepers();
  if (unfit.empty()) return std::nullopt;
  const std::vector<Member> keepers = context_.roster->keepers();
  const auto found = std::ranges::find_if(keepers, [&](const Member& keeper) {
    return unfit.contains(keeper.id) && includes(machines_, keeper.id);
  });
  if (found == keepers.end()) return std::nullopt;
  view_changer_.scout(10 * kHeartbeat);
  const Change change{.drained = *found};
  const bool helps =
      view_changer_.does_the_store_answer() && view_changer_.would_leave_it_whole(change);
  const Duration patience =
      kDeference * (1 << 2 * std::min(unfit.size() - 1, kMostRefitsThatCount));
  const bool is_due = refitting_.held(context_.now, helps) > patience;
  return is_due && leader_.can_move() ? std::optional(change) : std::nullopt;
}

// The straggler may itself be why its pod is not protected just now.
std::optional<Change> RankMover::faster_seating() {
  const Stragglers& stragglers = leader_.stragglers();
  const std::optional<Straggler>& straggler = stragglers.suspect();
  if (!straggler || !leader_.was_protected() || !leader_.can_move()) return std::nullopt;
  view_changer_.scout(10 * kHeartbeat);
  if (!stragglers.is_due() || context_.is_excused()) {
    lacking_a_spare_ = {};
    return std::nullopt;
  }
  if (!straggler->holdup.is_slow) return other_leader(straggler->member, stragglers.swap());
  const Change change{.drained = straggler->member, .swap = stragglers.swap()};
  if (view_changer_.would_leave_it_whole(change)) return change;
  if (lacking_a_spare_.held(context_.now, true) <= *context_.settings.slow_after)
    return std::nullopt;
  return other_leader(straggler->member, stragglers.swap());
}

std::optional<Change> RankMover::other_leader(const Member& straggler, Swap swap) const {
  if (!has_ring(view_) || straggler.id != context_.self.id || domains_ < kDomains ||
      !view_changer_.does_the_store_answer())
    return std::nullopt;
  swap.reason += ", so a deputy leads";
  swap.is_of_the_lead = true;
  return Change{.swap = std::move(swap)};
}

}  // namespace polder
