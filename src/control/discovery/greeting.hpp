// What agents tell each other about the store.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/store.hpp"

namespace polder::control {

enum class EtcdMemberId : std::uint64_t {};

// Lets one agent start one etcd member, once, as a learner.
struct Invitation {
  MachineId machine{};
  EtcdMemberId member{};
  std::vector<std::string> members;  // addresses, the newcomer's included

  bool operator==(const Invitation&) const = default;
  POLDER_FIELDS(machine, member, members)
};

// Who keeps the store. It is itself kept in the store, and watched by every agent.
struct KeeperList {
  std::uint64_t version = 0;  // of its key; 0 for the founders, before it is first written
  std::vector<std::string> voters;
  std::optional<Invitation> invitation;

  bool operator==(const KeeperList&) const = default;
  POLDER_FIELDS(version, voters, invitation)
};

struct Location {
  StoreId store{};
  KeeperList keeper_list;
  POLDER_FIELDS(store, keeper_list)
};

// A proposal to found a store. A join host signs one at a time, and it takes a majority of them.
struct Proposal {
  StoreId store{};
  std::vector<MachineId> signatories;
  std::vector<std::string> founders;  // the addresses of the first few signatories
  std::vector<std::string> elders;    // if they sign in place of the join hosts
  POLDER_FIELDS(store, signatories, founders, elders)
};

enum class Phase : std::uint8_t {
  kSeeking,  // there may be a live run
  kWilling,  // it has asked everyone that it knows, and there is none
  kRunning,
  kClosed,  // its run is ending
};

// Both the question "where is the store?" and the answer.
struct Greeting {
  MachineId machine{};
  std::string address;
  Phase phase{};
  std::optional<Proposal> proposal;  // that it has signed
  std::optional<Location> location;  // only once that store has answered this very agent
  bool has_job_save = false;         // as in its options
  bool has_plan = false;             // its store
  // For want of join hosts. Elders may have different lists of each other, so each says whether its
  // own list lets it propose.
  bool can_propose_as_elder = false;
  POLDER_FIELDS(machine, address, phase, proposal, location, has_job_save, has_plan,
                can_propose_as_elder)
};

}  // namespace polder::control
