#include "protocol/membership/succession.hpp"

#include "protocol/membership/ring.hpp"

namespace polder {

void pass_on_offices(const PodView& view, MachineId proposer, Pod pod, PodView& next) {
  if (!has_ring(next)) return;
  std::vector<Member> line = machines_by_office(view);
  const auto put_first = [&](MachineId id) {
    std::ranges::stable_partition(line, [&](const Member& member) { return member.id == id; });
  };
  if (next.swap.is_of_the_lead) {
    std::ranges::rotate(line, line.begin() + 1);
  } else if (!includes(next.seats, line.front().id)) {
    put_first(proposer);
  } else if (pod == Pod{0}) {
    put_first(next.seats.front().id);  // the root may have had to give up that seat
  }
  std::erase_if(line, [&](const Member& member) { return !includes(next.seats, member.id); });
  if (line.empty()) return;
  if (pod == Pod{0})
    std::swap(next.seats.front(), *std::ranges::find(next.seats, line.front().id, &Member::id));

  std::set<std::string> domains;
  for (const Member& member : line) {
    if (domains.size() <= kDeputies && domains.insert(member.domain).second)
      next.officers.push_back(member.id);
  }
}

}  // namespace polder
