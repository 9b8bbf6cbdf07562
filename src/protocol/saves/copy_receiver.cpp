#include "protocol/saves/copy_receiver.hpp"

#include "model/errors.hpp"

namespace polder {

void CopyReceiver::receive(const Contact& from, Offer offer) {
  const Item item = offer.item;
  if (item.kind == Item::Kind::kPublication && publication_store_.holds(item)) {
    publication_store_.note_mirrored(item, from.id);
    context_.post.send(from, Mirrored{item});
  } else if (item.kind == Item::Kind::kPublication || image_store_.is_seeking(item)) {
    const auto seat_workers = workers_by_seat_.find(item.seat);
    const bool restoring =
        seat_workers != workers_by_seat_.end() && !seat_workers->second.is_started();
    const auto urgency =
        item.kind != Item::Kind::kImage || restoring ? Urgency::kAwaited : Urgency::kBackground;
    accept(from, item, copier_.receive(from, std::move(offer), urgency));
  }
}

void CopyReceiver::receive(const Contact& from, Pieces& pieces) {
  accept(from, pieces.item, copier_.receive(pieces));
}

void CopyReceiver::accept(const Contact& from, const Item& item, std::optional<Frame> frame) {
  if (!frame) return;
  try {
    if (item.kind != Item::Kind::kPublication) return image_store_.keep(item, std::move(*frame));
    publication_store_.mirror(item, *frame, from.id);
  } catch (const Malformed&) {
    return;  // as if it had been lost
  }
  copier_.remember(*frame);
  if (orders_.any_log_full && !workers_by_seat_.contains(item.seat)) {
    log_spiller_.make_room(item.seat, publication_store_.superseded_pieces(item.seat),
                           log_budget(context_.settings, size_of(frame->attachments)));
  }
  context_.post.send(from, Mirrored{item});
}

}  // namespace polder
