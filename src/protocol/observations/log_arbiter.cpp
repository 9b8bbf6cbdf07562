#include "protocol/observations/log_arbiter.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/membership/ring.hpp"

namespace polder {
namespace {

using Testimonies = std::map<MachineId, LogTestimony>;

// A value leaves its seat only once both holders have it. So a later view has added nothing that
// matters if one of its holders is here, and has no log of that view.
bool is_last_log(Seat seat, ViewNumber view, const HolderHistory& history,
                 const Testimonies& present) {
  if (history.empty() || history.begin()->first > view + 1) return false;
  const auto is_present = [&](MachineId holder) { return present.contains(holder); };
  const ViewNumber now = history.rbegin()->first;
  return std::ranges::all_of(history, [&](const auto& entry) {
    const auto& [number, holders] = entry;
    if (number <= view || number == now || holders.empty()) return true;
    return holders.contains(seat) && std::ranges::any_of(holders.at(seat), is_present);
  });
}

// A machine may leave the first view before any other has entered it, and then none is informed.
// But no value left its seat in that view unless every machine of it knew that the program
// observes.
bool is_cleared_by_a_leaver(const PodView& view, const Testimonies& present) {
  return view.number == ViewNumber{1} &&
         std::ranges::any_of(former_members(view), [&](const Member& former) {
           return present.contains(former.id) && !present.at(former.id).observes;
         });
}

}  // namespace

std::optional<std::map<Seat, MachineId>> find_logs(const Testimonies& testimonies,
                                                   const std::vector<Member>& seated,
                                                   Range<Seat> seats) {
  std::map<Seat, MachineId> sources;
  for (const Member& member : seated) {
    const LogTestimony& testimony = testimonies.at(member.id);
    if (testimony.is_informed && !testimony.observes) return sources;
  }
  for (const Seat seat : seats) {
    // Any log of the newest view will do. The occupant's need not travel, and nobody watches a
    // machine that has no seat.
    std::optional<std::tuple<ViewNumber, bool, bool, MachineId>> best;
    for (const auto& [id, testimony] : testimonies) {
      const auto log = testimony.logs.find(seat);
      if (log == testimony.logs.end()) continue;
      best = std::max(
          best, {{log->second, id == seated[seats.offset(seat)].id, includes(seated, id), id}});
    }
    const auto confirms = [&](const Member& witness) {
      return is_last_log(seat, std::get<ViewNumber>(*best), testimonies.at(witness.id).history,
                         testimonies);
    };
    if (!best || std::ranges::none_of(seated, confirms)) return std::nullopt;
    sources[seat] = std::get<MachineId>(*best);
  }
  return sources;
}

Duration testimony_gap(const PodView& view) {
  return has_ring(view) ? repeat_gap(view) : kPatience;
}

LogArbiter::LogArbiter(Context& context, Pod pod)
    : context_(context), pod_(pod), view_(context.roster->view(pod)) {
  if (view_.number == ViewNumber{}) ruling_.emplace();
}

void LogArbiter::receive(const Contact& from, LogTestimony testimony) {
  LogTestimony& known = testimonies_[from.id];
  if (testimony.observes >= known.observes && testimony.has_ruling >= known.has_ruling)
    known = std::move(testimony);
  const std::optional<LogRuling> before = ruling_;
  rule();
  const bool was_told = ruling_ != before && includes(view_.seats, from.id);
  if (ruling_ && !was_told) tell(from);
}

bool LogArbiter::has_heard_all() const {
  return std::ranges::all_of(view_.seats,
                             [&](const Member& m) { return testimonies_.contains(m.id); });
}

bool LogArbiter::knows(const Member& machine) const {
  const auto found = testimonies_.find(machine.id);
  return found != testimonies_.end() && found->second.observes && found->second.has_ruling;
}

Duration LogArbiter::patience() const {
  const auto may_wake = [&](const Member& former) {
    return !context_.post.is_gone(former.id) && !testimonies_.contains(former.id);
  };
  return std::ranges::any_of(former_members(view_), may_wake) ? context_.patience() * 3 / 4
                                                              : Duration();
}

void LogArbiter::rule() {
  const std::optional<LogRuling> before = ruling_;
  if (!ruling_) {
    if (!has_heard_all()) return;
    if (auto sources = find_logs(testimonies_, view_.seats, context_.seating.seats(pod_))) {
      ruling_ = {.sources = std::move(*sources)};
    } else if (is_cleared_by_a_leaver(view_, testimonies_)) {
      ruling_.emplace();
    } else if (searching_.held(context_.now, true) >= patience()) {
      ruling_ = {.is_lost = true};  // until now, a former member might have brought it
    } else {
      return;
    }
  }
  ruling_->observes =
      std::ranges::any_of(testimonies_, [](const auto& entry) { return entry.second.observes; });
  ruling_->all_know = std::ranges::all_of(view_.seats, [&](const Member& m) { return knows(m); });
  if (ruling_ == before) return;
  for (const Member& machine : machines_of(view_)) tell(machine);
  reminding_.hold_until(context_.now + testimony_gap(view_));
}

void LogArbiter::think() {
  if (!ruling_) return rule();
  if (!ruling_->observes || ruling_->all_know ||
      !reminding_.allows(context_.now, testimony_gap(view_)))
    return;
  for (const Member& machine : machines_of(view_)) {
    if (!knows(machine)) tell(machine);
  }
}

bool LogArbiter::has_lost_a_source() const {
  return ruling_ && std::ranges::any_of(std::views::values(ruling_->sources), [&](MachineId id) {
           return !includes(view_.seats, id) &&
                  !context_.post.heard_within(id, context_.settings.dead_after);
         });
}

void LogArbiter::tell(const Contact& to) {
  context_.post.send(to, ObservationMessage{view_.number, *ruling_});
}

}  // namespace polder
