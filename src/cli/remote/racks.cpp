#include "cli/remote/racks.hpp"

#include <algorithm>

namespace polder::remote {
namespace {

std::map<std::string, std::size_t> machines_by_domain(const Fleet& fleet) {
  std::map<std::string, std::size_t> counts;
  for (const AgentSlot& slot : std::span(fleet.slots).first(fleet.machines))
    ++counts[slot.host.domain()];
  return counts;
}

}  // namespace

void group_by_rack(std::span<Host> hosts) {
  std::map<std::string, std::size_t> places;
  for (const Host& host : hosts) places.try_emplace(host.domain(), places.size());
  std::ranges::stable_sort(hosts, {}, [&](const Host& host) { return places.at(host.domain()); });
}

void spread_founders(Fleet& fleet) {
  const auto end = fleet.slots.begin() + fleet.machines;
  std::set<std::string> domains;
  for (auto next = fleet.slots.begin(); domains.size() < kDomains; ++next) {
    const auto apart = std::find_if(next, end, [&](const AgentSlot& slot) {
      return !slot.was_silent && !domains.contains(slot.host.domain());
    });
    if (apart == end) return;
    domains.insert(apart->host.domain());
    std::rotate(next, apart, apart + 1);
  }
}

bool protects_each_pod(const Fleet& fleet, std::size_t pods) {
  std::size_t useful = 0;
  for (const auto& [domain, machines] : machines_by_domain(fleet))
    useful += std::min(machines, pods);
  return useful >= kDomains * pods;
}

bool has_no_rack_of_most(const Fleet& fleet) {
  return std::ranges::all_of(machines_by_domain(fleet),
                             [&](const auto& entry) { return 2 * entry.second <= fleet.machines; });
}

}  // namespace polder::remote
