#include "protocol/stakes.hpp"

#include <algorithm>

namespace polder {

bool Inventory::may_omit_a_save_on(MachineId suspect) const {
  const auto is_older = [&](const Save& save) { return ordinal(save) < vouched; };
  return includes(unheard, suspect) && is_older(base) &&
         std::ranges::all_of(stock, is_older, &Stock::save);
}

std::vector<Stake> stakes_in(MachineId suspect, const Inventory& inventory, const Context& context,
                             Pod pod) {
  const Roster& roster = *context.roster;
  const PodView& view = roster.view(pod);
  std::vector<Member> machines = machines_of(view);
  if (view.leaving) machines.push_back(*view.leaving);
  const auto is_suspect = [&](const Member& member) { return member.id == suspect; };
  std::vector<Stake> stakes;
  for (const Stock& stock : inventory.stock) {
    if (ordinal(stock.save) < ordinal(inventory.base)) continue;
    for (const auto& [seat, ids] : stock.holders) {
      Stake stake{{seat, stock.save}};
      std::ranges::copy_if(machines, std::back_inserter(stake.sureties),
                           [&ids = ids](const Member& member) { return ids.contains(member.id); });
      if (!includes(stake.sureties.empty() ? inventory.unheard : stake.sureties, suspect)) continue;

      // A save from this view is promised only once its partner has it. So if that lives, either
      // the copy has come, or the save will not be missed.
      const std::vector<Member> due =
          context.is_job_save(stock.save, pod) ? roster.file_holders(seat) : roster.holders(seat);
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
  if (!inventory.lent || !context.is_job_save(*inventory.lent, roster.previous(pod))) return stakes;
  for (const Seat seat : context.seating.seats(roster.previous(pod))) {
    std::vector<Member> holders = roster.file_holders(seat);
    if (std::erase_if(holders, is_suspect) > 0)
      stakes.push_back({{seat, *inventory.lent}, {}, holders});
  }
  return stakes;
}

void Voucher::note_first_orders(const Orders::Standing& orders, const PodView& view) {
  veterans_ = machines_of(view);
  newest_ = 0;
  for (const Stock& stock : orders.stock) {
    if (stock.was_promised) newest_ = ordinal(stock.save);
  }
  vouch();
}

std::uint64_t Voucher::vouch() {
  return newest_ = std::max(newest_, vault_.newest_complete().value_or(kAnySave));
}

// Since those orders, saves may have been copied and promised, and their known holders evicted.
Inventory Voucher::recall(const Orders::Standing& orders) const {
  Inventory inventory{.base = orders.base, .unheard = veterans_, .vouched = newest_};
  for (const Stock& stock : orders.stock) {
    if (stock.save == orders.base || ordinal(stock.save) <= newest_) {
      inventory.stock.push_back({stock.save, stock.holders, true});
    }
  }
  return inventory;
}

}  // namespace polder
