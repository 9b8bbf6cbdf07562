#include "protocol/saves/former_seats.hpp"

#include "protocol/saves/image_search.hpp"

namespace polder {
namespace {

Item former_item(const Context& context, const Seating& former, Seat seat) {
  return Item::former_image(seat, context.seating.seat_of(former.ranks(seat).first));
}

}  // namespace

Item item_of(const Context& context, const SaveFile& file) {
  if (file.seat_count == context.seating.seats().count)
    return Item::image(file.seat, file.save.point);
  return former_item(context, {context.settings.shape, file.seat_count}, file.seat);
}

std::set<Item> former_parts(const Context& context, const Item& item) {
  const Plan& plan = *context.plan;
  if (!plan.former_seat_count || item != file_item(context, item.seat, plan.superstep)) return {};
  const Seating former(context.settings.shape, *plan.former_seat_count);
  std::set<Item> parts;
  for (const Rank rank : context.seating.ranks(item.seat)) {
    parts.insert(former_item(context, former, former.seat_of(rank)));
  }
  return parts;
}

void take_ranks(Image former, Range<Rank> ranks, Image& image) {
  const auto take = [&](auto& from, auto& to) {
    std::erase_if(from, [&](const auto& entry) { return !ranks.contains(entry.first); });
    to.merge(from);
  };
  take(former.states, image.states);
  for (auto& [level, rounds] : former.publications) {
    for (auto& [round, publication] : rounds) take(publication, image.publications[level][round]);
  }
}

}  // namespace polder
