#include "protocol/messages/router.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/context.hpp"

namespace polder {
namespace {

// A relay doubles a letter's bytes and its hops, so it must save most of the messages to pay.
constexpr std::size_t kDirectForEachColumn = 4;
constexpr std::size_t kAlwaysDirect = 32;

constexpr Duration kMemory = 60s;

// A relay that has owed an answer for no longer is as good as any.
constexpr Duration kUsualAnswer = 40ms;

// Both corners may have crashed. Whoever cannot wait for their eviction goes direct after this.
constexpr Duration kLostRelay = 150ms;

// A machine has two links for each column, and a message on each costs it up to 0.1 ms.
constexpr Duration kBeatForEachColumn = 400us;

std::size_t columns_for(std::size_t seats) {
  return static_cast<std::size_t>(std::ceil(std::sqrt(seats)));
}

}  // namespace

// Where the last row is too short, the row above stands in for it.
std::array<Seat, 2> corners_between(Range<Seat> group, Seat from, Seat to) {
  const std::size_t columns = columns_for(group.count);
  const auto corner = [&](Seat in_row, Seat in_column) {
    const std::size_t place =
        group.offset(in_row) / columns * columns + group.offset(in_column) % columns;
    return group.first + (place < group.count ? place : place - columns);
  };
  return {corner(from, to), corner(to, from)};
}

Duration bundle_beat(const Seating& seating) {
  return kBeatForEachColumn * columns_for(seating.seats().count);
}

Router::Router(Context& context)
    : context_(context),
      most_direct_(context.settings.most_direct_seats.value_or(std::max(
          kAlwaysDirect, kDirectForEachColumn * columns_for(context.seating.seats().count)))) {}

Duration Router::patience() const { return context_.settings.cut_off / 8; }

void Router::note_traffic(Seat seat) {
  if (forgetting_.allows(context_.now, kMemory)) recent_.clear();
  if (!is_wide(recent_.size())) recent_.insert(seat);
  if (is_wide(recent_.size())) scatters_until_ = context_.now + kMemory;
}

// Within the smallest group of both seats, so that they never wait for a crash outside it.
std::vector<Endpoint> Router::first_hops(Seat from, Seat to, const Member& machine) {
  const Seating& seating = context_.seating;
  const Level level =
      context_.settings.shape.level_between(seating.ranks(from).first, seating.ranks(to).first);
  std::vector<Endpoint> hops;
  for (const Seat corner : corners_between(seating.group(level, from), from, to)) {
    const Pod pod = seating.pod_of(corner);
    if (!context_.directory.knows(pod) && !context_.roster->has(pod)) continue;
    const Member& occupant = context_.roster->occupant(corner);
    const bool is_needless = occupant.id == context_.self.id || corner == to ||
                             (!hops.empty() && hops.front().id == occupant.id);
    const Member& hop = is_needless ? machine : occupant;
    if (!context_.post.is_gone(hop.id)) hops.push_back({hop.id, hop.address});
  }
  return hops;
}

Contact Router::route(Seat from, Seat to, const Member& machine, Corner corner) {
  const Post& post = context_.post;
  Contact contact(machine);
  // The last resort is for relays that hear the sender and cannot reach the receiver.
  if (context_.now >= scatters_until_ ||
      context_.seating.pod_of(from) == context_.seating.pod_of(to) ||
      post.silence(machine.id) > patience()) {
    return contact;
  }
  std::vector<Endpoint> hops = first_hops(from, to, machine);
  if (hops.empty()) return contact;
  if (corner == Corner::kOther) std::ranges::reverse(hops);
  const Endpoint best = std::ranges::min(hops, {}, [&](const Endpoint& hop) {
    return std::max<Duration>(post.silence(hop.id), kUsualAnswer);
  });
  if (corner == Corner::kUsual || post.silence(best.id) < kLostRelay) contact.via = best;
  return contact;
}

}  // namespace polder
