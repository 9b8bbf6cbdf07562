#include "protocol/membership/roster.hpp"

#include <algorithm>
#include <numeric>

#include "protocol/settings.hpp"
#include "protocol/store/uplinks.hpp"

namespace polder {
namespace {

constexpr std::size_t kKeepers = 3;

// In a smaller ring no seat is far from another.
constexpr std::size_t kLeastSeatsToFace = 10;

bool shares_domain(const std::vector<Member>& members, const Member& other) {
  return std::ranges::find(members, other.domain, &Member::domain) != members.end();
}

}  // namespace

bool includes(const std::vector<Member>& members, MachineId id) {
  return std::ranges::find(members, id, &Member::id) != members.end();
}

const Member& leader_of(const PodView& view) {
  if (view.officers.empty()) return view.seats.front();
  const auto named = std::ranges::find(view.seats, view.officers.front(), &Member::id);
  return named == view.seats.end() ? view.seats.front() : *named;
}

std::vector<Member> machines_of(const PodView& view) {
  std::vector<Member> machines;
  for (const Member& member : view.seats) {
    if (!includes(machines, member.id)) machines.push_back(member);
  }
  return machines;
}

std::vector<Member> machines_by_office(const PodView& view) {
  std::vector<Member> first;
  std::vector<Member> rest;
  std::vector<Member> machines = machines_of(view);
  std::ranges::stable_sort(machines, {}, [&](const Member& machine) {
    return std::ranges::find(view.officers, machine.id);
  });
  for (Member& machine : machines) {
    const bool is_first = first.size() < kDomains && !shares_domain(first, machine);
    (is_first ? first : rest).push_back(std::move(machine));
  }
  std::ranges::move(rest, std::back_inserter(first));
  return first;
}

std::vector<Member> former_members(const PodView& view) {
  std::vector<Member> former = view.evicted;
  if (view.leaving) former.push_back(*view.leaving);
  return former;
}

std::size_t count_domains(const std::vector<Member>& members) {
  std::set<std::string_view> domains;
  for (const Member& member : members) domains.insert(member.domain);
  return domains.size();
}

bool has_one_domain(const PodView& view) {
  return std::ranges::count(view.seats, view.seats.front().domain, &Member::domain) ==
         std::ssize(view.seats);
}

Member least_loaded(const PodView& view, std::size_t seat, const std::vector<Member>& staying) {
  std::vector<Member> ring;
  for (std::size_t step = 1; step < view.seats.size(); ++step) {
    const Member& member = view.seats[(seat + step) % view.seats.size()];
    if (includes(staying, member.id)) ring.push_back(member);
  }
  return std::ranges::min(ring, {}, [&](const Member& member) {
    return std::ranges::count(view.seats, member.id, &Member::id);
  });
}

std::vector<std::size_t> keepers_places(std::size_t seats) {
  std::vector<std::size_t> places(seats);
  std::iota(places.begin(), places.end(), 0);
  if (seats >= store::kEnvoys + kKeepers) std::ranges::reverse(places);
  return places;
}

Roster::Roster(Seating seating, std::vector<PodView> views)
    : seating_(std::move(seating)), watched_pods_{Pod{0}, views.size()} {
  for (const Pod pod : watched_pods_) install(pod, std::move(views[index(pod)]));
}

bool Roster::install(Pod pod, PodView view) {
  if (has(pod) && view.number <= this->view(pod).number) return false;
  PodView& current = views_[pod];
  for (const Member& member : current.seats) pods_.erase(member.id);
  for (const Member& member : former_members(current)) pods_.erase(member.id);
  current = std::move(view);
  for (const Member& member : current.seats) pods_[member.id] = pod;
  for (const Member& member : former_members(current)) pods_[member.id] = pod;
  return true;
}

const Member& Roster::occupant(Seat seat) const {
  return view(seating_.pod_of(seat)).seats.at(offset(seat));
}

std::optional<Pod> Roster::pod_of(MachineId id) const {
  const auto found = pods_.find(id);
  return found == pods_.end() ? std::nullopt : std::optional(found->second);
}

void Roster::add_next_domain(std::vector<Member>& chosen, Pod pod, Seat seat) const {
  const std::vector<Member>& ring = view(pod).seats;
  for (std::size_t step = 0; step < ring.size(); ++step) {
    const Member& member = ring[(offset(seat) + step) % ring.size()];
    if (!shares_domain(chosen, member)) return chosen.push_back(member);
  }
}

const Member& Roster::partner(Seat seat) const {
  const std::vector<Member>& ring = view(seating_.pod_of(seat)).seats;
  const std::size_t own = offset(seat);
  const Member& opposite = ring[(own + ring.size() / 2) % ring.size()];
  if (ring.size() >= kLeastSeatsToFace && opposite.domain != ring[own].domain) return opposite;
  // Neighbours in one domain take successive partners, or one machine would hold all their copies.
  std::size_t passed_over = 0;
  for (std::size_t step = 1; step < ring.size(); ++step) {
    const Member& before = ring[(own + ring.size() - step) % ring.size()];
    if (before.domain != ring[own].domain) break;
    if (before.id != ring[own].id) ++passed_over;
  }
  for (std::size_t step = 1;; ++step) {
    const Member& member = ring[(own + step) % ring.size()];
    if (member.domain != ring[own].domain && passed_over-- == 0) return member;
    if (step == ring.size() && has_one_domain(view(seating_.pod_of(seat)))) return ring[own];
  }
}

std::vector<Member> Roster::holders(Seat seat) const {
  const Member& own = occupant(seat);
  const Member& other = partner(seat);
  return other.id == own.id ? std::vector{own} : std::vector{own, other};
}

std::vector<Member> Roster::file_holders(Seat seat) const {
  std::vector<Member> chosen = holders(seat);
  const Pod pod = seating_.pod_of(seat);
  add_next_domain(chosen, next(pod), seat);
  if (chosen.size() != 2) return chosen;
  add_next_domain(chosen, pod, seat);
  const std::vector<Member>& neighbours = view(next(pod)).seats;
  for (std::size_t step = 0; step < neighbours.size(); ++step) {
    if (next(pod) == pod && chosen.size() > 2) break;
    const Member& member = neighbours[(offset(seat) + step) % neighbours.size()];
    if (includes(chosen, member.id)) continue;
    chosen.push_back(member);
    break;
  }
  return chosen;
}

std::uint64_t Roster::placement(Pod pod) const {
  return index(view(previous(pod)).number) + index(view(pod).number) +
         index(view(next(pod)).number);
}

bool Roster::is_another_stranded(Pod own) const {
  return std::ranges::any_of(views_, [&](const auto& entry) {
    return entry.first != own && has_one_domain(entry.second);
  });
}

std::vector<Member> Roster::keepers() const {
  std::vector<Member> fit = keepers_without(unfit_keepers_);
  return fit.size() == kKeepers || unfit_keepers_.empty() ? fit : keepers_without({});
}

bool Roster::can_keep_the_store(Pod pod) const {
  return keepers_in(pod, unfit_keepers_).size() == kKeepers;
}

std::vector<Member> Roster::keepers_in(Pod pod, const std::set<MachineId>& excluded) const {
  std::vector<Member> chosen;
  for (const std::size_t place : keepers_places(view(pod).seats.size())) {
    const Member& member = view(pod).seats[place];
    if (!excluded.contains(member.id) && !shares_domain(chosen, member)) chosen.push_back(member);
    if (chosen.size() == kKeepers) break;
  }
  return chosen;
}

std::vector<Member> Roster::keepers_without(const std::set<MachineId>& excluded) const {
  std::vector<Pod> pods;
  for (const Pod pod : watched_pods_) pods.push_back(pod);
  if (distant_keeping_pod_ && has(*distant_keeping_pod_)) pods.push_back(*distant_keeping_pod_);
  std::vector<Member> scattered;
  for (const Pod pod : pods) {
    std::vector<Member> together = keepers_in(pod, excluded);
    if (together.size() == kKeepers) return together;
    for (const Member& member : together) {
      if (scattered.size() < kKeepers && !shares_domain(scattered, member))
        scattered.push_back(member);
    }
  }
  // Two keepers would not outlive the crash of either.
  for (const Pod pod : pods) {
    for (const Member& member : view(pod).seats) {
      if (excluded.contains(member.id)) continue;
      if (scattered.size() == 2 && !includes(scattered, member.id)) scattered.push_back(member);
    }
  }
  return scattered;
}

}  // namespace polder
