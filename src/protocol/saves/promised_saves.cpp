#include "protocol/saves/promised_saves.hpp"

#include <algorithm>

namespace polder {

void PromisedSaves::note_first_orders(const Orders::Standing& orders) {
  newest_ = 0;
  for (const Stock& stock : orders.stock) {
    if (stock.was_promised) newest_ = ordinal(stock.save);
  }
  vouch();
}

std::uint64_t PromisedSaves::vouch() {
  return newest_ = std::max(newest_, image_store_.newest_complete().value_or(kAnySave));
}

}  // namespace polder
