#include "protocol/saves/copier.hpp"

namespace polder {
namespace {

constexpr Duration kStalled = 700ms;
constexpr Duration kAbandoned = 10s;

}  // namespace

void Copier::remember(const Frame& frame) {
  for (const Piece& piece : frame.attachments) known_[piece->digest()] = piece;
}

Piece Copier::find(const Index& index, const Digest& digest) {
  const auto found = index.find(digest);
  return found == index.end() ? nullptr : found->second.lock();
}

void Copier::offer(const Contact& to, const Item& item, const Frame& frame) {
  remember(frame);
  send_offer(to, item, frame);
}

void Copier::lend(const Contact& to, const Item& item, const Frame& frame) {
  for (const Piece& piece : frame.attachments) lent_[piece->digest()] = piece;
  send_offer(to, item, frame);
}

void Copier::send_offer(const Contact& to, const Item& item, const Frame& frame) {
  Offer offer{item, frame.header, {}};
  for (const Piece& piece : frame.attachments) offer.digests.push_back(piece->digest());
  context_.post.waits().repeat(to, Wait::for_copy(Wait::Kind::kOffer, item));
  context_.post.send(to, std::move(offer), lane_for(frame.header.size()));
}

void Copier::serve(const Contact& to, const Fetch& fetch) {
  context_.post.waits().settle(to.id, Wait::for_copy(Wait::Kind::kOffer, fetch.item));
  if (fetch.digests.empty() && fetch.marker == 0) return;
  Pieces reply{fetch.item, {}, fetch.is_awaited, fetch.marker};
  for (const Digest& digest : fetch.digests) {
    Piece piece = find(known_, digest);
    if (!piece) piece = find(lent_, digest);
    if (piece) reply.pieces.emplace_back(digest, std::move(piece));
  }
  context_.post.send(to, std::move(reply), Lane::kBulk);
}

bool Copier::is_receiving(const Item& item) const {
  const auto found = transfers_.find(item);
  return found != transfers_.end() && is_moving(found->second);
}

bool Copier::is_moving(const Transfer& transfer) const {
  return !transfer.has_lost_pieces && (context_.now - transfer.moved < kStalled ||
                                       context_.post.waits().has_inflow(transfer.source.address));
}

std::optional<Frame> Copier::receive(const Contact& from, Offer offer, Urgency urgency) {
  const auto [entry, is_new] = transfers_.try_emplace(offer.item);
  Transfer& transfer = entry->second;
  if (!is_new && !is_moving(transfer)) {
    context_.post.waits().repeat(
        from, Wait::for_copy(Wait::Kind::kPieces, offer.item, transfer.pieces.size()));
  }
  // What a source has been asked for may still be queued, and a repeat would queue behind it.
  const bool may_yet_come = transfer.source.id == from.id && !transfer.has_lost_pieces;
  if (!is_new && (may_yet_come || is_moving(transfer))) {
    context_.post.send(from, Fetch{offer.item});
    return std::nullopt;
  }
  transfer = {.source = from,
              .offer = std::move(offer),
              .urgency = urgency,
              .copy_window = CopyWindow(urgency, context_.decisions.has_stencil),
              .pieces = std::move(transfer.pieces),
              .moved = context_.now};
  return proceed(transfer);
}

std::optional<Frame> Copier::receive(const Pieces& pieces) {
  const auto found = transfers_.find(pieces.item);
  if (found == transfers_.end()) return std::nullopt;
  Transfer& transfer = found->second;
  if (pieces.marker == transfer.last_fetch) transfer.has_lost_pieces = true;
  for (const auto& [digest, piece] : pieces.pieces) {
    const auto asked = transfer.asked.find(digest);
    if (asked == transfer.asked.end()) continue;
    transfer.copy_window.observe(context_.now - asked->second);
    transfer.asked.erase(asked);
    piece->adopt_digest(digest);
    known_[digest] = transfer.pieces[digest] = piece;
    transfer.moved = context_.now;
  }
  return proceed(transfer);
}

std::optional<Frame> Copier::proceed(Transfer& transfer) {
  const std::vector<Digest>& digests = transfer.offer.digests;
  const std::size_t at_once = transfer.copy_window.reply();
  while (transfer.next < digests.size() &&
         transfer.asked.size() + at_once <= transfer.copy_window.window()) {
    Fetch fetch{transfer.offer.item, {}, transfer.urgency == Urgency::kAwaited};
    while (transfer.next < digests.size() && fetch.digests.size() < at_once) {
      const Digest& digest = digests[transfer.next++];
      if (Piece piece = find(known_, digest)) transfer.pieces[digest] = std::move(piece);
      if (!transfer.pieces.contains(digest) &&
          transfer.asked.emplace(digest, context_.now).second) {
        fetch.digests.push_back(digest);
      }
    }
    if (fetch.digests.empty()) continue;
    transfer.last_fetch = ++fetches_;
    context_.post.send(transfer.source, std::move(fetch));
  }
  if (!transfer.asked.empty()) return std::nullopt;

  Frame frame{std::move(transfer.offer.header), {}};
  for (const Digest& digest : digests) frame.attachments.push_back(transfer.pieces.at(digest));
  transfers_.erase(Item(transfer.offer.item));
  return frame;
}

void Copier::sweep() {
  for (auto& [item, transfer] : transfers_) {
    if (!transfer.has_lost_pieces && context_.now - transfer.moved > kStalled / 2 &&
        transfer.marking.allows(context_.now, kStalled / 2)) {
      context_.post.send(transfer.source, Fetch{.item = item, .marker = transfer.last_fetch});
    }
  }
  if (!sweeping_.allows(context_.now, 1s)) return;
  for (Index* index : {&known_, &lent_}) {
    std::erase_if(*index, [](const auto& entry) { return entry.second.expired(); });
  }
  std::erase_if(transfers_, [&](const auto& entry) {
    return context_.now - entry.second.moved > kAbandoned && !is_moving(entry.second);
  });
}

}  // namespace polder
