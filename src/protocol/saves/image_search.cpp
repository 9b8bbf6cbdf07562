#include "protocol/saves/image_search.hpp"

#include <algorithm>

#include "protocol/saves/former_seats.hpp"

namespace polder {
namespace {

// After these, every other try is at a stranger.
constexpr std::size_t kTriesAtDueHolders = 6;
constexpr std::size_t kTriesInVain = 100;  // in ten seconds

bool is_of_the_fallback(const Context& context, const Item& item) {
  const std::optional<SaveFile> file = fallback_file(context, item.seat);
  return file && item == item_of(context, *file);
}

std::vector<Member> due_holders(const Context& context, const Item& item,
                                const Orders::Standing& orders) {
  const Roster& roster = *context.roster;
  std::vector<Member> found;
  const auto add = [&](const Member& member) {
    if (member.id != context.self.id && !includes(found, member.id)) found.push_back(member);
  };
  for (const Stock& stock : orders.stock) {
    if (Item::image(item.seat, stock.save.point) != item || !stock.holders.contains(item.seat)) {
      continue;
    }
    const PodView& view = roster.view(context.seating.pod_of(item.seat));
    for (const std::vector<Member>& members : {view.seats, former_members(view)}) {
      for (const Member& member : members) {
        if (stock.holders.at(item.seat).contains(member.id)) add(member);
      }
    }
    return found;
  }
  const Plan& plan = *context.plan;
  if (item.kind == Item::Kind::kFormerImage) {
    std::ranges::for_each(plan.origin_holders.at(static_cast<Seat>(item.number)), add);
    return found;
  }
  if (item == file_item(context, item.seat, plan.superstep) && !plan.former_seat_count) {
    std::ranges::for_each(plan.origin_holders.at(item.seat), add);
  }
  const Pod pod = context.seating.pod_of(item.seat);
  if (is_of_the_fallback(context, item))
    std::ranges::for_each(plan.fallback.parts.at(pod).holders.at(item.seat), add);
  std::ranges::for_each(roster.file_holders(item.seat), add);
  for (const Pod either : {pod, roster.next(pod)}) {
    for (const Member& former : former_members(roster.view(either))) {
      if (!context.post.is_gone(former.id)) add(former);
    }
  }
  return found;
}

// A file stays where an earlier view put it, which can be on any machine of the next pod, or
// of the seat's own. The likeliest come first: one spare's domain can move all of a seat's holders,
// but only from the opposite seat, and by a few places.
std::vector<Member> strangers(const Context& context, Seat seat) {
  const Roster& roster = *context.roster;
  const Pod pod = context.seating.pod_of(seat);
  const std::vector<Member>& own = roster.view(pod).seats;
  const std::vector<Member>& next = roster.view(roster.next(pod)).seats;
  const std::size_t place = context.seating.seats(pod).offset(seat);
  std::vector<Member> machines{own[(place + own.size() / 2) % own.size()]};
  for (std::size_t ahead = 0; ahead < std::max(own.size(), next.size()); ++ahead) {
    for (const std::vector<Member>* seats : {&next, &own}) {
      const Member& machine = (*seats)[(place + ahead) % seats->size()];
      if (!includes(machines, machine.id)) machines.push_back(machine);
    }
  }
  // Today's holders are asked anyway.
  const auto holders = roster.file_holders(seat);
  std::ranges::stable_partition(machines,
                                [&](const Member& m) { return !includes(holders, m.id); });
  return machines;
}

}  // namespace

Item file_item(const Context& context, Seat seat, Superstep job_save) {
  return Item::image(seat, context.part_of(job_save, context.seating.pod_of(seat)));
}

std::optional<SaveFile> fallback_file(const Context& context, Seat seat) {
  const Plan& plan = *context.plan;
  if (plan.fallback.superstep == Superstep{} || context.decisions.job_save > plan.superstep)
    return std::nullopt;
  const Save& save = plan.fallback.parts.at(context.seating.pod_of(seat)).save;
  return SaveFile{.job = plan.job,
                  .seat = seat,
                  .save = save,
                  .run = plan.fallback.run,
                  .seat_count = context.seating.seats().count};
}

bool ImageSearch::is_in_vain() const { return due_holders_tried + strangers_tried > kTriesInVain; }

void ImageSearch::ask(Context& context, const Item& item, const Orders::Standing& orders) {
  if (!asking.allows(context.now, kHeartbeat)) return;
  const bool widens = (item == file_item(context, item.seat, context.decisions.job_save) ||
                       is_of_the_fallback(context, item)) &&
                      due_holders_tried > kTriesAtDueHolders + strangers_tried;
  const std::vector<Member> holders =
      widens ? strangers(context, item.seat) : due_holders(context, item, orders);
  std::size_t& tries = widens ? strangers_tried : due_holders_tried;
  if (!holders.empty()) context.post.ask(holders[tries++ % holders.size()], WantImage{item});
}

}  // namespace polder
