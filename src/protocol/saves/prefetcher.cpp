#include "protocol/saves/prefetcher.hpp"

namespace polder {
namespace {

// After this long without a warning, the suspect must have spoken.
constexpr Duration kWarningLapses = 2s;

bool is_later_save(const Item& item, const Item& other) {
  return item.seat == other.seat && item.level == other.level && item.number > other.number;
}

}  // namespace

// One image at a time, so that a wave of false suspicions cannot flood the network.
void Prefetcher::receive(const Letter& letter) {
  if (const auto* warning = std::get_if<Forewarning>(&letter.message)) {
    if (wanted_ && is_later_save(warning->item, *wanted_)) give_up();
    if (!wanted_) wanted_ = warning->item;
    if (warning->item != wanted_) return;
    warned_ = context_.now;
    if (!image_ && !copier_.is_receiving(*wanted_))
      context_.post.send(warning->holder, WantImage{*wanted_});
  } else if (const auto* offer = std::get_if<Offer>(&letter.message)) {
    if (offer->item == wanted_ && !image_)
      image_ = copier_.receive(letter.from, *offer, Urgency::kAwaited);
  } else if (const auto* pieces = std::get_if<Pieces>(&letter.message)) {
    if (pieces->item == wanted_ && !image_) image_ = copier_.receive(*pieces);
  }
}

void Prefetcher::think() {
  if (wanted_) copier_.sweep();
  if (wanted_ && context_.now - warned_ >= kWarningLapses) give_up();
}

void Prefetcher::give_up() {
  copier_.abandon_if([](const Item&) { return true; });
  take();
}

std::optional<std::pair<Item, Frame>> Prefetcher::take() {
  const std::optional<Item> item = std::exchange(wanted_, {});
  std::optional<Frame> image = std::exchange(image_, {});
  return image ? std::optional(std::pair(*item, std::move(*image))) : std::nullopt;
}

}  // namespace polder
