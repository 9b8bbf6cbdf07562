#include "protocol/lifecycle/applicant.hpp"

#include <ranges>
#include <span>

#include "model/codec.hpp"
#include "protocol/lifecycle/chain.hpp"
#include "protocol/lifecycle/planner.hpp"
#include "protocol/membership/ring.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/store/uplinks.hpp"

namespace polder {
namespace {

// A founder looks at the offers the less often the more there are.
constexpr Duration kRestForEachOffer = 100us;

// How often a machine that waits checks that the store still answers.
constexpr Duration kReminder = 1s;

}  // namespace

void Applicant::note_store_answered() {
  offering_.hold_until(context_.now + kReminder);
  offered_ = true;
  store_answered_ = context_.now;
}

void Applicant::hurry() {
  offering_.release();
  standing_by_.release();
}

void Applicant::receive(const input::StoreListed& listing) {
  if (context_.plan) return;
  if (listing.prefix == keys::kEnding) note_store_answered();
  if (listing.prefix == keys::kVolunteers) consider(listing.entries);
}

void Applicant::consider(const std::vector<StoreEntry>& listing) {
  planning_.hold_until(context_.now + kPatience + kRestForEachOffer * std::ssize(listing));
  // The answer to its own offer may have overtaken the news of it.
  if (std::ranges::count(listing, keys::volunteer(context_.self.id), &StoreEntry::key) == 0) return;
  std::vector<Volunteer> volunteers;
  for (const StoreEntry& entry : listing) {
    if (!entry.value.empty()) volunteers.push_back(decode<Volunteer>(entry.value));
  }
  if (volunteers.size() != volunteers_.first) volunteers_ = {volunteers.size(), context_.now};
  const auto drawn = draw_up_plan(context_.settings, std::move(volunteers),
                                  context_.now - volunteers_.second, index(context_.self.id));
  // Several founders may draw at once. The store lets one of them decide.
  Transaction transaction{{{keys::kPlan, 0}, {keys::kEnding, 0}, {keys::kAbandoned, 0}}, {}, {}};
  if (const auto* plan = std::get_if<Plan>(&drawn)) {
    const Seating saved(context_.settings.shape, plan->former_seat_count.value_or(plan->machines));
    transaction.put = entries_of(*plan, saved, watched_pods(context_.settings));
  } else if (const auto* ending = std::get_if<Ending>(&drawn)) {
    transaction.put[keys::kEnding] = encode(*ending).header;
  }
  if (!transaction.put.empty()) context_.emit(effect::Transact{std::move(transaction)});
}

Pod Applicant::home() const {
  return static_cast<Pod>(index(context_.self.id) % (1 + context_.directory.unwatched_count()));
}

// The leader that a spare keeps in touch with. A vote goes straight to the root.
std::optional<Member> Applicant::contact() {
  if (!context_.directory.is_spare()) return std::nullopt;
  const Pod pod = context_.votes() ? Pod{0} : home();
  if (!context_.directory.knows(pod)) return std::nullopt;
  return context_.roster->leader(pod);
}

std::vector<std::string> Applicant::block() const {
  const Directory& directory = context_.directory;
  const std::optional<Pod> pod = directory.is_spare() ? home() : directory.appointment();
  std::vector<std::string> block;
  if (!pod || !context_.roster->has(*pod)) return block;
  const PodView& view = context_.roster->view(*pod);
  std::vector<Member> machines = machines_by_office(view);
  // The leader of a ring has enough to do. The deputies keep their places, and so their keepers.
  if (has_ring(view) && machines.size() > store::kEnvoys) {
    const auto deputies = std::span(machines).subspan(1, kDeputies);
    const auto others = machines | std::views::drop(store::kEnvoys);
    const auto relief = std::ranges::find_if(others, [&](const Member& other) {
      return std::ranges::count(deputies, other.domain, &Member::domain) == 0;
    });
    if (relief != others.end()) std::swap(machines.front(), *relief);
  }
  for (Member& member : machines) block.push_back(std::move(member.address));
  return block;
}

void Applicant::offer_itself() {
  const MachineId id = context_.self.id;
  if (!context_.plan && offered_) {
    context_.emit(effect::ListStore{keys::kEnding});  // which costs the store nothing
  } else if (!context_.plan) {
    const std::string key = keys::volunteer(id);
    context_.emit(effect::Transact{{{{key, 0}}, {{key, encode(abridged(self_)).header}}, {}}});
  } else if (context_.directory.is_spare() && !context_.directory.is_enlisted()) {
    context_.emit(
        effect::Transact{{{{keys::seen(id), 0}},
                          {{keys::seen(id), ""}, {keys::spare(id), encode(context_.self).header}},
                          {}}});
  }
}

StandingBy Applicant::standing() const {
  Condition condition;
  disk_recorder_.report(condition);
  return {context_.decisions.stopping, context_.decisions.finishing, condition.voters,
          context_.decisions.heirs};
}

void Applicant::note_recorded() {
  if (context_.plan && context_.votes()) standing_by_.release();
}

void Applicant::vote_without_a_seat() {
  if (context_.votes() && standing_by_.allows(context_.now, kPatience))
    context_.post.send(context_.roster->leader(Pod{0}), standing());
}

void Applicant::think() {
  if (offering_.allows(context_.now, 5 * kHeartbeat)) offer_itself();
  if (standing_by_.allows(context_.now, 1s)) {
    if (const std::optional<Member> leader = contact()) {
      context_.post.ask(*leader, standing());
    }
  }
  if (context_.plan) {
    // Or spares could begin the job again, or resume it beside this run.
    if (disk_recorder_.is_behind()) disk_recorder_.write(disk_recorder_.draft());
    return;
  }
  if (was_stopped_) context_.conclude_as_asked();
  if (self_.founder && offered_ && planning_.allows(context_.now, kPatience)) {
    context_.emit(effect::ListStore{keys::kVolunteers});
  }
}

void Applicant::close(const Ending& ending) {
  if (!context_.plan) return;
  DiskRecord last = disk_recorder_.draft();
  last.finished = ending.outcome == Outcome::kFinished;
  last.has_failed = ending.outcome == Outcome::kFailed;
  last.was_stopped = ending.was_saved_first;
  last.printed_bytes = std::max(last.printed_bytes, ending.printed_bytes);
  disk_recorder_.write(std::move(last));
}

void Applicant::withdraw() {
  const MachineId id = context_.self.id;
  context_.emit(effect::Transact{{.put = {{keys::volunteer(id), ""}}, .erase = {keys::spare(id)}}});
}

// Only the store can bring a plan, and only a leader can show that a run is still alive.
Duration Applicant::silence() {
  if (const std::optional<Member> leader = contact()) return context_.post.unanswered(leader->id);
  return context_.plan ? Duration() : context_.now - store_answered_;
}

}  // namespace polder
