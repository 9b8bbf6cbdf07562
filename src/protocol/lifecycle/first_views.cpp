#include "protocol/lifecycle/first_views.hpp"

#include <algorithm>
#include <list>
#include <ranges>
#include <span>

#include "protocol/membership/ring.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/observations/trace_entries.hpp"
#include "protocol/store/uplinks.hpp"

namespace polder {
namespace {

// It also runs a member of the store.
constexpr std::size_t kOfficesInAKeeper = 3;

// Dealing can leave a pod short of domains that another pod has to spare. This trades machines
// wherever that helps.
void spread_domains(std::vector<PodView>& views, std::list<Volunteer>& spares) {
  const auto spread = [](const PodView& view) {
    return std::min(count_domains(view.seats), kDomains);
  };
  const auto try_trade = [&](PodView& needy, Member& theirs, const PodView* other) {
    const auto total = [&] { return spread(needy) + (other ? spread(*other) : 0); };
    const std::size_t before = total();
    for (Member& ours : std::views::reverse(needy.seats)) {
      std::swap(ours, theirs);
      if (total() > before) return;
      std::swap(ours, theirs);
    }
  };
  for (PodView& needy : views) {
    if (needy.seats.size() < kDomains) continue;
    for (PodView& other : std::views::reverse(views)) {
      if (spread(needy) == kDomains) break;
      for (Member& theirs : std::views::reverse(other.seats)) {
        try_trade(needy, theirs, &other);
      }
    }
    for (Volunteer& spare : spares) {
      if (spread(needy) < kDomains) try_trade(needy, spare.member, nullptr);
    }
  }
}

// How many machines each pod gets.
std::vector<std::size_t> share_out(const Seating& seating, std::size_t machines) {
  std::vector<std::size_t> shares(seating.pods().count);
  for (std::size_t round = 0; round < seating.machine_count(Pod{0}); ++round) {
    for (const Pod pod : seating.pods()) {
      if (machines == 0 || round >= seating.machine_count(pod)) continue;
      ++shares[index(pod)];
      --machines;
    }
  }
  return shares;
}

bool is_empty(const Member& seat) { return seat.address.empty(); }

// Trades among the machines alone, and then gives each empty seat to the least loaded of its pod.
void complete(std::vector<PodView>& views, std::list<Volunteer>& spares) {
  std::vector<PodView> packed = views;
  for (PodView& view : packed) std::erase_if(view.seats, is_empty);
  spread_domains(packed, spares);
  for (std::size_t pod = 0; pod < views.size(); ++pod) {
    const std::vector<Member>& machines = packed[pod].seats;
    std::vector<Member>& seats = views[pod].seats;
    for (std::size_t next = 0; Member & seat : seats) {
      if (!is_empty(seat)) seat = machines[next++];
    }
    for (std::size_t at = 0; at < seats.size(); ++at) {
      if (is_empty(seats[at])) seats[at] = least_loaded(views[pod], at, machines);
    }
  }
}

// In a pod with a ring, the first seats are the leader's and the envoys', of whom two are deputies.
// Each goes to a machine in the domain with the fewest offices so far, and among those to the first
// in the list of hosts: its block has joined through it, so its links are awake.
void spread_offices(const Seating& seating, const std::map<MachineId, std::size_t>& movable,
                    std::vector<PodView>& views) {
  std::map<std::string, std::size_t> offices;
  for (const Member& keeper : Roster(seating, {views.front()}).keepers())
    offices[keeper.domain] = kOfficesInAKeeper;
  const auto may_move = [&](const Member& member) { return movable.contains(member.id); };
  for (std::size_t place = 0; place <= store::kEnvoys; ++place) {
    for (PodView& view : views | std::views::filter(has_ring)) {
      const std::span before = std::span(view.seats).first(place);
      const auto burden = [&](const Member& member) {
        return std::tuple(std::ranges::count(before, member.domain, &Member::domain),
                          offices[member.domain], movable.at(member.id));
      };
      auto candidates = view.seats | std::views::drop(place) | std::views::filter(may_move);
      Member& officer = view.seats[place];
      if (may_move(officer)) std::swap(officer, *std::ranges::min_element(candidates, {}, burden));
      ++offices[officer.domain];
    }
  }
}

}  // namespace

std::map<Seat, const Volunteer*> last_holders(const Settings& settings,
                                              const std::vector<Volunteer>& volunteers,
                                              const Plan& plan) {
  std::map<Seat, const Volunteer*> holders;
  if (settings.has_every_disk || traces_among(plan.entries).empty()) return holders;
  const std::size_t seat_count = Seating(settings.shape, settings.machines).seats().count;
  const auto progress = [](const Volunteer* disk) {
    const DiskRecord& record = disk->record.value();
    return std::tuple(record.run, record.job_save, record.voters.edition, record.printed);
  };
  for (const Volunteer& disk : volunteers) {
    const auto& record = disk.record;
    if (!record || record->job != plan.job || record->seat_count != seat_count) continue;
    for (const Seat seat : record->seats) {
      const Volunteer*& holder = holders[seat];
      if (holder == nullptr || progress(&disk) > progress(holder)) holder = &disk;
    }
  }
  return holders;
}

std::vector<PodView> seat_machines(const Settings& settings,
                                   const std::vector<Volunteer>& volunteers, const Plan& plan) {
  const Seating seating(settings.shape, settings.machines);
  std::list<Volunteer> pool(volunteers.begin(), volunteers.end());
  std::vector<PodView> views;
  for (const Pod pod : seating.pods()) {
    views.push_back({.seats = std::vector<Member>(seating.machine_count(pod))});
  }
  std::vector<std::size_t> room = share_out(seating, volunteers.size());
  const auto try_seat = [&](const Member& member, std::size_t pod, std::size_t at, bool choosy) {
    std::vector<Member>& seats = views[pod].seats;
    if (room[pod] == 0 || at >= seats.size() || !is_empty(seats[at])) return false;
    if (choosy && std::ranges::find(seats, member.domain, &Member::domain) != seats.end())
      return false;
    seats[at] = member;
    --room[pod];
    return true;
  };
  const auto old_seat = [&](const Volunteer& volunteer) -> std::optional<Seat> {
    const auto& record = volunteer.record;
    if (volunteer.standby || !record || record->job != plan.job || record->seats.empty())
      return std::nullopt;
    const Seating before(settings.shape, record->seat_count);
    return seating.seat_of(before.ranks(*record->seats.begin()).first);
  };

  std::set<MachineId> returned;
  for (const auto& [seat, holder] : last_holders(settings, volunteers, plan)) {
    const Pod pod = seating.pod_of(seat);
    if (!returned.contains(holder->member.id) &&
        try_seat(holder->member, index(pod), seating.seats(pod).offset(seat), false))
      returned.insert(holder->member.id);
  }
  std::erase_if(pool, [&](const Volunteer& one) { return returned.contains(one.member.id); });
  std::erase_if(pool, [&](const Volunteer& volunteer) {
    const std::optional<Seat> seat = old_seat(volunteer);
    if (!seat) return false;
    const Pod pod = seating.pod_of(*seat);
    return volunteer.founder == (pod == Pod{0}) &&
           try_seat(volunteer.member, index(pod), seating.seats(pod).offset(*seat), true);
  });
  std::erase_if(pool, [&](const Volunteer& volunteer) {
    if (!volunteer.founder) return false;
    return std::ranges::any_of(keepers_places(views[0].seats.size()), [&](std::size_t at) {
      return try_seat(volunteer.member, 0, at, true);
    });
  });
  std::map<MachineId, std::size_t> movable;  // with their numbers
  std::multimap<std::size_t, std::list<Volunteer>::iterator> listed;
  for (auto one = pool.begin(); one != pool.end() && volunteers.size() >= settings.machines;
       ++one) {
    movable[one->member.id] = one->host_number.value_or(volunteers.size());
    if (one->host_number && !one->standby && !one->exclusion)
      listed.emplace(*one->host_number, one);
  }
  // There a machine keeps the envoys that it joined through, and their links are awake. Of two in
  // one domain the first stays, as it may be an envoy.
  for (const auto& [number, one] : listed) {
    if (try_seat(one->member, number % views.size(), number / views.size(), true)) pool.erase(one);
  }
  for (const bool choosy : {true, false}) {
    for (std::size_t at = 0; at < views[0].seats.size(); ++at) {
      for (std::size_t pod = 0; pod < views.size(); ++pod) {
        if (room[pod] == 0 || at >= views[pod].seats.size() || !is_empty(views[pod].seats[at]))
          continue;
        const auto seated = std::ranges::find_if(pool, [&](const Volunteer& volunteer) {
          return try_seat(volunteer.member, pod, at, choosy);
        });
        if (seated != pool.end()) pool.erase(seated);
      }
    }
  }
  complete(views, pool);
  spread_offices(seating, movable, views);
  return views;
}

}  // namespace polder
