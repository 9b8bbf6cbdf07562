#include "protocol/saves/save_arbiter.hpp"

#include <algorithm>

namespace polder {

SaveArbiter::SaveArbiter(Context& context, Pod pod, const MemberReports& reports,
                         const Spread& spread, Orders::Standing& orders)
    : context_(context), pod_(pod), reports_(reports), spread_(spread), orders_(orders) {
  orders_.base = view().base.value_or(context.directory.origin(pod));
}

void SaveArbiter::take_stock() {
  for (const auto& [id, report] : reports_.reports()) {
    const Save& base = report.standing.base;
    if (ordinal(base) > ordinal(orders_.base)) orders_.base = base;
  }
  orders_.stock.clear();
  for (auto& [order, stock] : reports_.holdings(orders_.base)) {
    if (stock.holders.size() == context_.seating.seats(pod_).count) {
      orders_.stock.push_back(std::move(stock));
    }
  }
}

bool SaveArbiter::is_with_its_holders(const Stock& stock) const {
  return std::ranges::all_of(stock.holders, [&](const auto& entry) {
    const auto& [seat, holders] = entry;
    return holders.contains(context_.roster->occupant(seat).id) &&
           holders.contains(context_.roster->partner(seat).id);
  });
}

bool SaveArbiter::has_its_copies(const Stock& stock) const {
  return !is_stranded(context_, view()) && is_with_its_holders(stock);
}

bool SaveArbiter::is_in_stock(std::uint64_t order) const {
  return std::ranges::any_of(orders_.stock,
                             [&](const Stock& stock) { return ordinal(stock.save) == order; });
}

bool SaveArbiter::has_reached(const Save& save) const {
  return save.position.ordinal() <= spread_.slowest.ordinal();
}

bool SaveArbiter::is_known_to_be_copied(const Save& save) const {
  return orders_.copied.contains(ordinal(save)) && reports_.all([&](const Report& report) {
    return report.standing.copied.contains(ordinal(save));
  });
}

std::optional<Save> SaveArbiter::newest_start() const {
  // A job save, like the program's start, can be had without being in memory.
  std::optional<Save> start;
  if (context_.is_job_save(orders_.base, pod_)) start = orders_.base;
  for (const Stock& stock : orders_.stock) {
    if (ordinal(stock.save) >= ordinal(orders_.base) &&
        can_start_from(stock.save, context_.decisions.committed)) {
      start = stock.save;
    }
  }
  return start;
}

bool SaveArbiter::may_lack_a_save(const Save& start) const {
  const auto is_missing = [&](std::uint64_t order) {
    return order > ordinal(start) && !is_in_stock(order);
  };
  return reports_.all([](const Report& report) { return report.standing.is_newcomer; }) ||
         std::ranges::any_of(reports_.copied(), is_missing);
}

// The first orders drop every save that is not whole, so this is the one wait for a lost copy.
bool SaveArbiter::choose_start() {
  const std::optional<Save> start = newest_start();
  const auto may_wake = [&](const Member& member) {
    return !context_.post.is_gone(member.id) && !reports_.reports().contains(member.id);
  };
  // What is left of that time is for the news of a halt.
  if (choosing_.held(context_.now, true) < context_.patience() * 3 / 4 &&
      (!start || may_lack_a_save(*start)) &&
      std::ranges::any_of(former_members(view()), may_wake)) {
    return false;
  }
  orders_.start = start;
  orders_.copied = reports_.copied();
  std::erase_if(orders_.copied, [&](std::uint64_t order) { return !is_in_stock(order); });
  inherited_ = orders_.stock.empty() ? 0 : ordinal(orders_.stock.back().save);
  return true;
}

void SaveArbiter::count_saves() {
  // A report from before the first orders may list parts of a torn save, which those have dropped.
  if (!reports_.all([](const Report& report) { return report.standing.running; })) return;
  for (const Stock& stock : orders_.stock) {
    const Save& save = stock.save;
    if (ordinal(save) <= ordinal(orders_.base) || !has_its_copies(stock)) continue;
    orders_.copied.insert(ordinal(save));
    const auto knows_it_can = [&](const Report& report) {
      return can_start_from(save, report.standing.committed);
    };
    if (has_reached(save) && is_known_to_be_copied(save) && reports_.all(knows_it_can)) {
      orders_.base = save;
    }
  }
  orders_.copied.erase(orders_.copied.begin(), orders_.copied.upper_bound(ordinal(orders_.base)));
}

std::vector<Save> SaveArbiter::votes() const {
  std::vector<Save> lines;
  for (const Stock& stock : orders_.stock) {
    const Save& save = stock.save;
    const bool is_safe = ordinal(save) <= ordinal(orders_.base) || is_known_to_be_copied(save);
    if (!can_start_from(save, context_.decisions.committed) && is_safe && has_its_copies(stock) &&
        has_reached(save)) {
      lines.push_back(save);
    }
  }
  return lines;
}

// A save that is taken in this view is not relied on until it has its copies.
bool SaveArbiter::is_repaired() const {
  const std::uint64_t base = ordinal(orders_.base);
  return (base == 0 || is_in_stock(base)) &&
         std::ranges::all_of(orders_.stock, [&](const Stock& stock) {
           const std::uint64_t order = ordinal(stock.save);
           return (order > inherited_ && order != base) || is_with_its_holders(stock);
         });
}

bool SaveArbiter::must_jump_ahead() const {
  const auto is_ahead = [&](const Save& save) {
    return is_line(save) && can_start_from(save, context_.decisions.committed) &&
           !has_reached(save);
  };
  return orders_.start &&
         (!has_reached(orders_.base) || std::ranges::any_of(orders_.stock, is_ahead, &Stock::save));
}

bool SaveArbiter::has_lost_its_start() const {
  const std::optional<Save>& start = orders_.start;
  return start && !orders_.all_running && ordinal(*start) > ordinal(orders_.base) &&
         !is_in_stock(ordinal(*start));
}

}  // namespace polder
