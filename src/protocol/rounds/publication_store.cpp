#include "protocol/rounds/publication_store.hpp"

#include <algorithm>
#include <unordered_set>

#include "model/codec.hpp"
#include "model/spaces.hpp"

namespace polder {
namespace {

// Each worker's late publication is an item of its own, at a level that no shape has.
constexpr Level kLate = kDetached;
constexpr int kWorkerBits = 20;

Item late_item(Seat seat, Round round, Rank owner = {}) {
  return Item::publication(seat, kLate,
                           Round{index(round) << kWorkerBits | index(owner) % (1U << kWorkerBits)});
}

void for_each_piece(auto& publication, auto visit) {
  for (auto& [rank, versions] : publication) {
    for (auto& [space, version] : versions) {
      for (auto& segment : version.chain) std::ranges::for_each(segment.pages, visit);
      for (auto& patch : version.patches) {
        std::ranges::for_each(patch.words, visit);
        std::ranges::for_each(patch.directory, visit);
      }
    }
  }
}

}  // namespace

std::uint64_t PublicationStore::publish(Seat seat, Level level, Round round,
                                        Publication publication) {
  if (std::ranges::all_of(publication, [](const auto& part) { return part.second.empty(); })) {
    return 0;
  }
  const Item item = Item::publication(seat, level, round);
  const bool in_pod = level == context_.settings.shape.pod_level();
  Entry& entry = entries_[item];
  // What is logged may have been spilled. A replay has the same, or what was at first withheld.
  if (in_pod) entry.publication.clear();
  for (auto& [rank, versions] : publication) entry.publication[rank].merge(versions);
  if (in_pod) return 0;

  offer_if_due(item, entry);
  const std::uint64_t bytes = fresh_bytes(item, lines_[seat]);
  entry.line_bytes = std::max(entry.line_bytes, fresh_bytes(item, {}) - bytes);
  return bytes;
}

std::uint64_t PublicationStore::bytes_shared_with_lines(Seat seat) const {
  std::uint64_t bytes = 0;
  const auto end =
      entries_.lower_bound(Item::publication(seat, context_.settings.shape.pod_level(), Round{}));
  for (auto at = entries_.lower_bound(Item::publication(seat, kJobLevel, Round{})); at != end; ++at)
    bytes += at->second.line_bytes;
  return bytes;
}

void PublicationStore::note_line(Seat seat, const Blob& pieces) {
  lines_[seat].assign(pieces.begin(), pieces.end());
}

// A worker publishes nothing in a round that a second one will follow, so this looks back over two.
std::uint64_t PublicationStore::fresh_bytes(const Item& item, const Line& line) const {
  std::unordered_set<const Buffer*> shared;
  for (const auto& piece : line) shared.insert(piece.lock().get());
  for (const std::uint64_t back : {1, 2}) {
    const auto before = entries_.find({item.kind, item.seat, item.level, item.number - back});
    if (before == entries_.end()) continue;
    for_each_piece(before->second.publication,
                   [&](const Piece& piece) { shared.insert(piece.get()); });
  }
  std::uint64_t bytes = 0;
  for_each_piece(entries_.at(item).publication, [&](const Piece& piece) {
    if (!shared.contains(piece.get()) && !piece->is_dormant()) bytes += piece->size();
  });
  return bytes;
}

std::vector<Member> PublicationStore::missing_mirrors(const Item& item, const Entry& entry) const {
  if (!context_.settings.protect || item.level == context_.settings.shape.pod_level()) return {};
  std::vector<Member> holders = context_.roster->holders(item.seat);
  if (holders.front().id != context_.self.id && !entry.is_to_hand_on) return {};
  std::erase_if(holders, [&](const Member& holder) {
    return holder.id == context_.self.id || std::ranges::count(entry.also_on, holder.id) > 0;
  });
  return holders;
}

void PublicationStore::offer_if_due(const Item& item, Entry& entry) {
  const std::vector<Member> holders = missing_mirrors(item, entry);
  if (holders.empty() || !entry.offering.allows(context_.now, 2 * kHeartbeat)) return;
  for (const Member& holder : holders) copier_.offer(holder, item, encode(entry.publication));
}

bool PublicationStore::is_mirrored(Seat seat, Level level, Round round) const {
  const auto found = entries_.find(Item::publication(seat, level, round));
  return found == entries_.end() || missing_mirrors(found->first, found->second).empty();
}

void PublicationStore::keep_mirrored() {
  if (!checking_.allows(context_.now, kHeartbeat)) return;
  for (auto& [item, entry] : entries_) offer_if_due(item, entry);
}

void PublicationStore::note_mirrored(const Item& item, MachineId holder) {
  // A holder that lacks no piece sends no Fetch, and a replay may offer the same item again.
  context_.post.waits().settle(holder, Wait::for_copy(Wait::Kind::kOffer, item));
  const auto found = entries_.find(item);
  if (found == entries_.end() || std::ranges::count(found->second.also_on, holder) > 0) return;
  found->second.also_on.push_back(holder);
  context_.stirred = context_.stirred || found->second.is_to_hand_on;
}

// Readers have passed a seat's newest publication at their level, or the one before.
void PublicationStore::note_new_view() {
  for (auto at = entries_.begin(); at != entries_.end(); ++at) {
    const auto second = std::ranges::next(at, 2, entries_.end());
    at->second.is_to_hand_on = second == entries_.end() || second->first.seat != at->first.seat ||
                               second->first.level != at->first.level || at->first.level == kLate;
    at->second.offering.release();
  }
  checking_.release();
}

bool PublicationStore::has_handed_on() const {
  return std::ranges::all_of(entries_, [&](const auto& entry) {
    return !entry.second.is_to_hand_on || missing_mirrors(entry.first, entry.second).empty();
  });
}

void PublicationStore::mirror(const Item& item, const Frame& frame, MachineId sender) {
  // A replay may have been quicker than the copy, and what is logged may have been spilled.
  if (entries_.try_emplace(item, Entry{decode<Publication>(frame)}).second && item.level != kLate)
    arrivals_.insert(item);
  if (item.level == kLate) drop_late_before(item.seat, Round{item.number >> kWorkerBits});
  note_mirrored(item, sender);
}

bool PublicationStore::has_arrivals(Seat seat) const {
  const auto first = arrivals_.lower_bound(Item::publication(seat, kJobLevel, Round{}));
  return first != arrivals_.end() && first->seat == seat;
}

void PublicationStore::admit_arrivals(Seat seat) {
  arrivals_.erase(arrivals_.lower_bound(Item::publication(seat, kJobLevel, Round{})),
                  arrivals_.lower_bound(Item::publication(seat + 1, kJobLevel, Round{})));
}

bool PublicationStore::has_later_than(Seat seat, Level level, Round round) const {
  const auto next = entries_.upper_bound(Item::publication(seat, level, round));
  return next != entries_.end() && next->first.seat == seat && next->first.level == level;
}

void PublicationStore::add(Rank owner, from_worker::Reveal reveal) {
  if (reveal.versions.empty()) return;
  if (reveal.is_late) {
    const Item late = late_item(context_.seating.seat_of(owner), reveal.round, owner);
    drop_late_before(late.seat, reveal.round);
    entries_[late].publication[owner].merge(reveal.versions);
    return offer_if_due(late, entries_[late]);
  }
  const Item item = Item::publication(context_.seating.seat_of(owner),
                                      context_.settings.shape.pod_level(), reveal.round);
  entries_[item].publication[owner].merge(reveal.versions);
}

const Version* PublicationStore::find(const Lookup& lookup) const {
  const Seat seat = context_.seating.seat_of(lookup.owner);
  const Version* const found = find_in(Item::publication(seat, lookup.level, lookup.round), lookup);
  if (found != nullptr || !may_be_withheld(lookup.space)) return found;
  return find_in(late_item(seat, lookup.round, lookup.owner), lookup);
}

void PublicationStore::drop_late_before(Seat seat, Round round) {
  entries_.erase(entries_.lower_bound(late_item(seat, {})),
                 entries_.lower_bound(late_item(seat, round)));
}

const Version* PublicationStore::find_in(const Item& item, const Lookup& lookup) const {
  const auto entry = entries_.find(item);
  if (entry == entries_.end()) return nullptr;
  const auto versions = entry->second.publication.find(lookup.owner);
  if (versions == entry->second.publication.end()) return nullptr;
  const auto version = versions->second.find(lookup.space);
  return version == versions->second.end() ? nullptr : &version->second;
}

void PublicationStore::trim(Seat seat, Level level, Round floor) {
  if (level == kJobLevel) drop_late_before(seat, floor);
  const Item first = Item::publication(seat, level, Round{});
  const Item kept = Item::publication(seat, level, floor);
  entries_.erase(entries_.lower_bound(first), entries_.lower_bound(kept));
  arrivals_.erase(arrivals_.lower_bound(first), arrivals_.lower_bound(kept));
}

std::map<Round, Publication> PublicationStore::collect(Seat seat, Level level, Round first,
                                                       Round last) const {
  std::map<Round, Publication> found;
  const auto end = entries_.upper_bound(Item::publication(seat, level, last));
  for (auto at = entries_.lower_bound(Item::publication(seat, level, first)); at != end; ++at) {
    found[Round{at->first.number}] = at->second.publication;
  }
  return found;
}

Blob PublicationStore::superseded_pieces(Seat seat, Arrivals arrivals) const {
  Blob pieces;
  std::unordered_set<const Buffer*> current;
  for (const Level level : Range<Level>{kJobLevel, context_.settings.shape.depth() - 1}) {
    const auto end = entries_.lower_bound(Item::publication(seat, level + 1, Round{}));
    const Publication* newest = nullptr;
    for (auto at = entries_.lower_bound(Item::publication(seat, level, Round{})); at != end; ++at) {
      if (arrivals == Arrivals::kLeftOut && arrivals_.contains(at->first)) continue;
      if (newest) for_each_piece(*newest, [&](const Piece& piece) { pieces.push_back(piece); });
      newest = &at->second.publication;
    }
    if (newest) for_each_piece(*newest, [&](const Piece& piece) { current.insert(piece.get()); });
  }
  std::erase_if(pieces, [&](const Piece& piece) { return current.contains(piece.get()); });
  return pieces;
}

void PublicationStore::replace_pieces(const Replacer& replace) {
  for (auto& [item, entry] : entries_) for_each_piece(entry.publication, std::ref(replace));
}

}  // namespace polder
