// Which machines fill which seats, as far as this machine has heard, and so where copies belong.
#pragma once

#include <unordered_map>

#include "protocol/messages/records.hpp"
#include "protocol/seating.hpp"

namespace polder {

// The leader of pod 0 is the root, and always fills the first seat, where the job's lines arrive.
const Member& leader_of(const PodView& view);
// Each machine of the view once, in seat order, without the one that is leaving.
std::vector<Member> machines_of(const PodView& view);
// The same, but the leader is followed by the first machines of two other domains, if there are
// any. Those three are its envoys and its deputies, so the loss of one domain leaves some of each.
std::vector<Member> machines_by_office(const PodView& view);
// The one that is leaving, and those that were evicted.
std::vector<Member> former_members(const PodView& view);
std::size_t count_domains(const std::vector<Member>& members);
bool has_one_domain(const PodView& view);
bool includes(const std::vector<Member>& members, MachineId id);
// Who of `staying` should take over that seat. Among equals, the next in the ring.
Member least_loaded(const PodView& view, std::size_t seat, const std::vector<Member>& staying);

// The places in a pod of that many seats, in the order in which they keep the store. Where there is
// room, no keeper is also an envoy, and so none is the root.
std::vector<std::size_t> keepers_places(std::size_t seats);

class Roster {
 public:
  // With the views of the first pods, which every machine watches.
  Roster(Seating seating, std::vector<PodView> views);

  // False if the view is not news.
  bool install(Pod pod, PodView view);

  // The rest may be asked only about pods whose views are here.
  bool has(Pod pod) const { return views_.contains(pod); }
  const PodView& view(Pod pod) const { return views_.at(pod); }
  const Member& leader(Pod pod) const { return leader_of(view(pod)); }
  const Member& occupant(Seat seat) const;
  std::optional<Pod> pod_of(MachineId id) const;  // also of a former member

  // In a large pod, the machine half a ring away, since neighbouring hosts fail together. Otherwise
  // the next failure domain in the ring, or the occupant if there is no other.
  const Member& partner(Seat seat) const;
  // The occupant, then its partner if there is one.
  std::vector<Member> holders(Seat seat) const;

  // Those, and a third in the next pod. If that has no other domain, its copy still guards against
  // the loss of this pod, and the third domain is sought in this one.
  std::vector<Member> file_holders(Seat seat) const;

  // Grows with every view that could change which files the pod's machines should hold.
  std::uint64_t placement(Pod pod) const;

  // Whether a known pod besides this one is down to one failure domain.
  bool is_another_stranded(Pod own) const;

  Pod next(Pod pod) const { return static_cast<Pod>((index(pod) + 1) % pod_count_); }
  Pod previous(Pod pod) const {
    return static_cast<Pod>((index(pod) + pod_count_ - 1) % pod_count_);
  }

  // All in the first pod that has the domains, so that one crash in every pod takes only one.
  // Machines that are unfit count only if there are not three others.
  std::vector<Member> keepers() const;
  bool can_keep_the_store(Pod pod) const;
  // Of the pods that are not watched, only this one counts for `keepers`.
  void set_distant_keeping_pod(std::optional<Pod> pod) { distant_keeping_pod_ = pod; }
  void set_unfit_keepers(std::set<MachineId> machines) { unfit_keepers_ = std::move(machines); }
  const std::set<MachineId>& unfit_keepers() const { return unfit_keepers_; }

 private:
  std::vector<Member> keepers_in(Pod pod, const std::set<MachineId>& excluded) const;
  std::vector<Member> keepers_without(const std::set<MachineId>& excluded) const;
  void add_next_domain(std::vector<Member>& chosen, Pod pod, Seat seat) const;
  std::size_t offset(Seat seat) const { return seating_.seats(seating_.pod_of(seat)).offset(seat); }

  Seating seating_;
  std::size_t pod_count_ = seating_.pods().count;
  Range<Pod> watched_pods_;
  std::optional<Pod> distant_keeping_pod_;
  std::map<Pod, PodView> views_;
  std::unordered_map<MachineId, Pod> pods_;
  std::set<MachineId> unfit_keepers_;
};

}  // namespace polder
