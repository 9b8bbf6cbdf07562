#include "protocol/saves/seat_saves.hpp"

#include <algorithm>

#include "model/codec.hpp"

namespace polder {
namespace {

// Each worker's state has the agent's one copy of the inputs, which is held and sent only once.
std::uint64_t size_without_repeats(Blob pieces) {
  std::ranges::sort(pieces);
  pieces.erase(std::ranges::unique(pieces).begin(), pieces.end());
  return size_of(pieces);
}

}  // namespace

void SeatSaves::stop() {
  ordered_.clear();
  forming_.clear();
  taken_.clear();
  room_is_known_ = false;
}

std::vector<ToWorker> SeatSaves::follow(const Orders::Standing& orders, const Position& slowest) {
  std::vector<ToWorker> messages;
  const auto order_save = [&](to_worker::SaveAt order) {
    const bool is_ahead = order.point.superstep > slowest[order.point.level].superstep;
    if (is_ahead && ordered_.insert(order).second) messages.emplace_back(order);
  };
  if (const std::optional<SavePoint> point = orders.save_at) {
    // A line makes the pod's own save needless, unless ranks are to move there.
    const to_worker::SaveAt order{*point, !orders.park_at.contains(*point)};
    std::erase_if(ordered_,
                  [&](const auto& old) { return old.is_periodic && old.point != *point; });
    // An order that crossed the news of a line is cancelled by it, as an earlier one would be.
    if (order.is_periodic && awaits_line(orders)) ordered_.insert(order);
    order_save(order);
  }
  for (const SavePoint point : orders.relief_at) order_save({point});
  order_save({{kJobLevel, context_.decisions.next_line.superstep}});
  order_save({{kJobLevel, context_.decisions.storing}});

  const auto is_behind = [&](SavePoint point) {
    return point.superstep < slowest[point.level].superstep;
  };
  std::erase_if(ordered_, [&](const auto& order) { return is_behind(order.point); });
  std::erase_if(forming_, [&](const auto& entry) { return is_behind(entry.first); });
  std::erase_if(taken_, [&](const Save& save) {
    return save.position.ordinal() < orders.base.position.ordinal() || save.point == orders.torn;
  });
  if (context_.settings.protect && !room_is_known_ && has_room(orders)) {
    room_is_known_ = true;
    messages.emplace_back(to_worker::RoomToSave{context_.decisions.secured});
  }
  return messages;
}

// A worker has saved the line that is named, and it does not count yet.
bool SeatSaves::awaits_line(const Orders::Standing& orders) const {
  const SavePoint line{kJobLevel, context_.decisions.next_line.superstep};
  return orders.base.position[kJobLevel].superstep < line.superstep &&
         (forming_.contains(line) || std::ranges::count(taken_, line, &Save::point) > 0);
}

bool SeatSaves::has_room(const Orders::Standing& orders) const {
  // The program's start takes no memory, so the first save may have its place.
  const bool at_start = orders.base.point.superstep == Superstep{};
  const Save& held = at_start && !taken_.empty() ? taken_.front() : orders.base;
  const auto is_newer = [&](const Save& save) { return ordinal(save) > ordinal(held); };
  return forming_.empty() && std::ranges::none_of(taken_, is_newer) &&
         std::ranges::none_of(orders.stock, is_newer, &Stock::save);
}

std::optional<Image> SeatSaves::collect(Rank rank, from_worker::Saved saved) {
  room_is_known_ = false;
  Image& forming = forming_[saved.point];
  stall_ = forming.states.empty() ? saved.stall : std::max(stall_, saved.stall);
  forming.save = {saved.point, std::move(saved.position)};
  forming.states[rank] = std::move(saved.state);
  if (forming.states.size() < worker_count_) return std::nullopt;

  Image image = std::move(forming_.extract(saved.point).mapped());
  log_.attach_to(image);
  taken_.push_back(image.save);
  save_bytes_ = size_without_repeats(encode(image).attachments);
  return image;
}

// A fixed interval is a promise, so workers may not outrun their saves. Only job-level rounds wait
// for a line, because that depends on other pods.
bool SeatSaves::holds_back(Level level, const Position& position,
                           const Orders::Standing& orders) const {
  for (const auto& [fixed, interval] : context_.settings.save_every) {
    if (!context_.settings.protect || (fixed == kJobLevel && level != kJobLevel)) continue;
    const Superstep counted =
        fixed == kJobLevel ? context_.decisions.storing : orders.base.position[fixed].superstep;
    if (position[fixed].superstep >= counted + 2 * interval) return true;
  }
  const JobDecisions& decisions = context_.decisions;
  // Nor may they outrun the disks, except to reach a line that stands in for one that was missed.
  if (const std::uint64_t interval = context_.save_interval(kJobLevel);
      interval > 0 && level == kJobLevel) {
    const Superstep limit = std::max(decisions.recorded, context_.plan->superstep) + 2 * interval;
    const Superstep under_way = position[level].superstep;  // and done, but for this round
    if (under_way + 1 >= limit && under_way >= decisions.next_line.superstep) return true;
  }
  if (context_.is_at_the_stop(position)) return true;
  // A line on top of a pod save that is still being copied would be a third save in memory.
  const bool ends_in_line =
      level == kJobLevel && position[level].superstep + 1 == context_.decisions.next_line.superstep;
  return std::ranges::any_of(taken_, [&](const Save& save) {
    return orders.park_at.contains(save.point) || (ends_in_line && save.point == orders.save_at);
  });
}

}  // namespace polder
