#include "protocol/voucher.hpp"

#include <algorithm>

namespace polder {

void Voucher::note_first_orders(const Orders::Standing& orders) {
  newest_ = 0;
  for (const Stock& stock : orders.stock) {
    if (stock.was_promised) newest_ = ordinal(stock.save);
  }
  vouch();
}

std::uint64_t Voucher::vouch() {
  return newest_ = std::max(newest_, vault_.newest_complete().value_or(kAnySave));
}

}  // namespace polder
