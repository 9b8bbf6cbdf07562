// What every machine must know, and only the root can work out, since it takes the views of all
// pods. The root announces it through the store whenever it changes.
#pragma once

#include "protocol/context.hpp"

namespace polder {

struct Offices {
  std::optional<ViewNews> keeping_pod;  // of the store, if no pod that all machines watch can be
  std::vector<std::string> elders;      // in place of the plan's
  POLDER_FIELDS(keeping_pod, elders)
};

// The addresses of the machines that are due to vote. So those who can resume can find each other.
std::vector<std::string> due_elders(const Roster& roster, std::size_t pods);

class OfficeBoard {
 public:
  explicit OfficeBoard(Context& context) : context_(context) {}

  // Takes keys::kOffices, once there is a plan. Returns a view to install.
  std::optional<ViewNews> hear(const StoreEntry& entry);

  void announce_changes();  // for the root, at every heartbeat

 private:
  Context& context_;
  std::uint64_t version_ = 0;
  std::optional<ViewNews> keeping_pod_;
};

}  // namespace polder
