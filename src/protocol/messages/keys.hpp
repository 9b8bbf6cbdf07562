// The layout of the control store. Values are encoded records.
//
// Every machine hears of the plan, the ending, and the views of the pods that the plan covers.
// The keys of the other pods are read only by those who need them.
#pragma once

#include <fmt/core.h>

#include "model/store.hpp"
#include "protocol/messages/records.hpp"

namespace polder::keys {

inline const std::string kPlan = std::string(kWatchedPrefix) + "plan";
inline const std::string kEnding = std::string(kWatchedPrefix) + "ending";

// In place of a plan, once a second store is known that this one must give way to.
inline const std::string kAbandoned = std::string(kWatchedPrefix) + "abandoned";

inline const std::string kOffices = std::string(kWatchedPrefix) + "offices";

// Why that machine's member of the store does not start, as text.
inline const std::string kUnfit = std::string(kWatchedPrefix) + "unfit/";
inline std::string unfit(MachineId id) { return fmt::format("{}{}", kUnfit, index(id)); }
inline MachineId unfit_in(const std::string& key) {
  return MachineId{std::stoull(key.substr(kUnfit.size()))};
}

inline const std::string kPods = "pod/";
inline std::string pod(Pod pod) { return fmt::format("{}{}/", kPods, index(pod)); }
inline Pod pod_in(const std::string& key) {
  return static_cast<Pod>(std::stoul(key.substr(key.find(kPods) + kPods.size())));
}

// View n is version n of its key. View 0 is in the plan, or else in the pod's Opening.
inline std::string view(Pod of, bool watched) {
  return (watched ? kWatchedPrefix : "") + pod(of) + "view";
}
inline bool is_view(const std::string& key) { return key.ends_with("/view"); }

inline std::string opening(Pod of) { return pod(of) + "opening"; }
inline bool is_opening(const std::string& key) { return key.ends_with("/opening"); }

// The page of the Roll that has this machine, if the run starts with it.
inline std::string roll(MachineId id, std::size_t pages) {
  return fmt::format("roll/{}/", index(id) % pages);
}

// A Volunteer, for drawing up the plan, or empty once it has withdrawn. Only keepers hear of these.
inline const std::string kVolunteers = std::string(kWatchedPrefix) + "volunteer/";
inline std::string volunteer(MachineId id) { return fmt::format("{}{:x}", kVolunteers, index(id)); }

// A Member that the plan left out, until it is seated. The id is in binary, so that each further
// digit of a prefix halves a listing.
inline const std::string kSpares = "spare/";
inline std::string spare(MachineId id) { return fmt::format("{}{:064b}", kSpares, index(id)); }

// Outlives that key, so that a late repeat of a spare's offer cannot get it seated twice. It is
// empty, and then the ViewNews that seated the spare.
inline std::string seen(MachineId id) { return fmt::format("seen/{:016x}", index(id)); }

}  // namespace polder::keys
