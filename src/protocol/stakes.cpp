#include "protocol/stakes.hpp"

#include <algorithm>

namespace polder {

std::vector<Stake> stakes_in(MachineId suspect, const Inventory& inventory, const Context& context,
                             Pod pod) {
  const Roster& roster = *context.roster;
  const std::vector<Member> machines = machines_of(roster.view(pod));
  const auto is_suspect = [&](const Member& member) { return member.id == suspect; };
  std::vector<Stake> stakes;
  for (const Stock& stock : inventory.stock) {
    if (stock.save.position.ordinal() < inventory.base.position.ordinal()) continue;
    for (const auto& [seat, ids] : stock.holders) {
      Stake stake{{seat, stock.save}};
      std::ranges::copy_if(machines, std::back_inserter(stake.sureties),
                           [&ids = ids](const Member& member) { return ids.contains(member.id); });
      if (!includes(stake.sureties.empty() ? inventory.unheard : stake.sureties, suspect)) continue;

      // A save from this view is promised only once its partner has it. So if that lives, either
      // the copy has come, or the save will not be missed.
      const std::vector<Member> due =
          context.is_job_save(stock.save) ? roster.file_holders(seat) : roster.holders(seat);
      if (stock.save != inventory.base && !stock.was_promised) {
        std::ranges::copy(due, std::back_inserter(stake.sureties));
      }
      std::erase_if(stake.sureties, is_suspect);
      stake.witnesses = stake.sureties;
      std::ranges::remove_copy_if(due, std::back_inserter(stake.witnesses), is_suspect);
      stakes.push_back(std::move(stake));
    }
  }
  // The previous pod may have given up its own copies on the strength of the third.
  if (!inventory.lent || !context.is_job_save(*inventory.lent)) return stakes;
  for (const Seat seat : context.seating.seats(roster.previous(pod))) {
    std::vector<Member> holders = roster.file_holders(seat);
    if (std::erase_if(holders, is_suspect) > 0)
      stakes.push_back({{seat, *inventory.lent}, {}, holders});
  }
  return stakes;
}

}  // namespace polder
