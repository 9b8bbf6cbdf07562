#include "protocol/membership/offices.hpp"

#include "model/codec.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {

std::vector<std::string> due_elders(const Roster& roster, std::size_t pods) {
  std::vector<std::string> elders;
  for (const MachineId voter : due_voters(roster, pods)) {
    const std::vector<Member>& seats = roster.view(roster.pod_of(voter).value()).seats;
    elders.push_back(std::ranges::find(seats, voter, &Member::id)->address);
  }
  std::ranges::sort(elders);
  return elders;
}

std::optional<ViewNews> OfficeBoard::hear(const StoreEntry& entry) {
  if (entry.version <= version_) return std::nullopt;
  auto offices = decode<Offices>(entry.value);
  version_ = entry.version;
  keeping_pod_ = std::move(offices.keeping_pod);
  context_.plan->elders = std::move(offices.elders);
  context_.roster->set_distant_keeping_pod(keeping_pod_ ? std::optional(keeping_pod_->pod)
                                                        : std::nullopt);
  return keeping_pod_;
}

void OfficeBoard::announce_changes() {
  Directory& directory = context_.directory;
  if (!directory.knows_all()) return;
  const Roster& roster = *context_.roster;
  Offices due{.elders = due_elders(roster, context_.seating.pods().count)};
  for (const Pod pod : context_.seating.pods()) {
    if (!roster.can_keep_the_store(pod)) continue;
    if (!directory.watches(pod)) due.keeping_pod = {pod, roster.view(pod)};
    break;
  }
  std::string value = encode(due).header;
  if (value == encode(Offices{keeping_pod_, context_.plan->elders}).header) return;
  context_.emit(
      effect::Transact{{.expect = {{keys::kOffices, version_},
                                   {directory.view_key(Pod{0}), index(roster.view(Pod{0}).number)}},
                        .put = {{keys::kOffices, std::move(value)}}}});
}

}  // namespace polder
