#include "protocol/observations/footprint_trails.hpp"

#include <ranges>

namespace polder {
namespace {

constexpr std::size_t kMostKept = 1024;  // of each rank: a minute or two

// Of samples, and as many of whole ones. A difference that matters stays, so the newest will do.
constexpr int kMostHandedOn = 8;

}  // namespace

void FootprintTrails::take(Rank rank, from_worker::Footprint footprint) {
  Trail& trail = unsettled_[rank];
  if (trail.size() < kMostKept) trail[footprint.ordinal] = std::move(footprint);
}

void FootprintTrails::keep(Rank rank, from_worker::Footprint footprint) {
  Trail& trail = trails_[rank];
  trail[footprint.ordinal] = std::move(footprint);
  if (trail.size() > kMostKept) trail.erase(trail.begin());
}

void FootprintTrails::receive(FootprintBatch batch) {
  for (auto& [rank, footprint] : batch.footprints) keep(rank, std::move(footprint));
}

void FootprintTrails::settle(Seat seat, std::uint64_t ordinal) {
  FootprintBatch batch;
  for (const Rank rank : context_.seating.ranks(seat)) {
    Trail& trail = unsettled_[rank];
    while (!trail.empty() && trail.begin()->first < ordinal) {
      batch.footprints.emplace_back(rank, std::move(trail.extract(trail.begin()).mapped()));
    }
  }
  send(seat, batch);
  receive(std::move(batch));
}

void FootprintTrails::note_new_view(Pod pod) {
  for (const Seat seat : context_.seating.seats(pod)) {
    FootprintBatch batch;
    for (const Rank rank : context_.seating.ranks(seat)) {
      const auto trail = trails_.find(rank);
      if (trail == trails_.end()) continue;
      std::array<int, 2> counts{};
      for (const auto& [ordinal, footprint] : std::views::reverse(trail->second)) {
        if (++counts.at(footprint.is_whole ? 1 : 0) > kMostHandedOn) continue;
        batch.footprints.emplace_back(rank, footprint);
      }
    }
    send(seat, batch);
  }
}

void FootprintTrails::send(Seat seat, const FootprintBatch& batch) {
  if (batch.footprints.empty() || !context_.settings.protect) return;
  for (const Member& holder : context_.roster->holders(seat)) {
    if (holder.id != context_.self.id) context_.post.send(holder, ObservationMessage{{}, batch});
  }
}

void FootprintTrails::hand_to(to_worker::Start& start) {
  unsettled_.erase(start.rank);
  for (const auto& [ordinal, footprint] : trails_[start.rank]) {
    start.footprints.push_back(footprint);
  }
}

}  // namespace polder
