// A leader that heard all members of a large pod at every heartbeat would be the first to fall
// behind, and be evicted for it. So there only the deputies report that often. The others form a
// ring: they report news at once and the rest now and then, and each pulses two guardians, which
// tell the officers if that stops. See journal/storm-of-leaders.md.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// The machines after the leader, in the order of machines_by_office.
inline constexpr std::size_t kDeputies = 2;

// In seats.
inline constexpr std::size_t kLargestPodWithoutRing = 16;

inline bool has_ring(const PodView& view) { return view.seats.size() > kLargestPodWithoutRing; }

// How often the ring's machines and their leader repeat what they say to each other. Without a
// ring, a heartbeat.
Duration repeat_gap(const PodView& view);

// How long a witness tries: more than a pause of 200 ms.
inline constexpr Duration kTrial = 250ms;

// For how long a machine may be silent before others are asked about it.
inline Duration suspicious_silence(const Settings& settings) {
  return settings.dead_after - kTrial - kPatience;
}

// One view's ring, and this machine's part in it.
class Ring {
 public:
  Ring(Context& context, Pod pod);

  bool includes(MachineId id) const { return members_.contains(id); }
  // By how much longer than a heartbeat that machine and the leader may rightly not hear each
  // other.
  Duration slack(MachineId id) const { return includes(id) ? gap_ - kHeartbeat : Duration(); }

  void think();
  bool is_at_ease() const;

 private:
  bool is_overdue(const Member& ward, Duration from_now) const;

  Context& context_;
  Duration gap_;
  Time began_;
  std::vector<Member> officers_;
  std::set<MachineId> members_;
  std::vector<Member> guardians_;
  std::vector<Member> wards_;
  Throttle pulsing_;
  std::map<MachineId, Throttle> tipping_;
};

}  // namespace polder
