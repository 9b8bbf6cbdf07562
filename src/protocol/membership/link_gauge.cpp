#include "protocol/membership/link_gauge.hpp"

#include "protocol/membership/holdup.hpp"

namespace polder {
namespace {

constexpr Duration kReadingGap = 500ms;
constexpr std::size_t kWitnesses = 2;

// A delay that most mates show is at this end.
double shared_by_most(std::vector<double>& delays) {
  std::ranges::sort(delays);
  return delays[(delays.size() - 1) / 2];
}

}  // namespace

LinkGauge::LinkGauge(Context& context, Pod pod)
    : context_(context), mates_(machines_of(context.roster->view(pod))) {
  // Each then has other witnesses.
  std::ranges::rotate(mates_, std::ranges::find(mates_, context.self));
  std::erase(mates_, context.self);
}

void LinkGauge::think(std::uint64_t rounds) {
  if (lacks_a_witness_) ask_for_a_second_opinion();
  const Time now = context_.now_with_pauses();
  if (!reading_.allows(now, kReadingGap)) return;
  // They have started again.
  if (!readings_.empty() && (rounds < readings_.back().rounds || readings_.back().rounds == 0))
    readings_.clear();
  Reading& last = readings_.emplace_back(Reading{now, rounds, {}});
  while (readings_.size() > 2 && now - readings_[1].time >= kFiguresSpan) readings_.pop_front();
  Reading& first = readings_.front();
  std::vector<double> trips;
  std::vector<double> delays;
  for (const Member& mate : mates_) {
    const Post::RoundTrips all = context_.post.round_trips(mate.id);
    const Post::RoundTrips before = first.trips[mate.id];
    last.trips[mate.id] = all;
    if (all.count <= before.count || all.seconds <= before.seconds || now == first.time) continue;
    trips.push_back((all.seconds - before.seconds) / static_cast<double>(all.count - before.count));
    // A round waits for the latest of its letters, so each trip counts by its length.
    delays.push_back((all.squares - before.squares) / (all.seconds - before.seconds));
  }
  if (trips.empty()) return;
  const double trip = shared_by_most(trips);
  const bool is_in_doubt = trip > kLongRoundTripSeconds && mates_.size() > 1;
  lacks_a_witness_ = is_in_doubt && trips.size() <= kWitnesses;
  if (is_in_doubt && trips.size() == 1) return;
  const auto begun = static_cast<double>(rounds - first.rounds + 1);
  const double share = begun * shared_by_most(delays) / seconds(now - first.time);
  strain_ = {static_cast<float>(std::min(1.0, share)), static_cast<float>(trip)};
}

void LinkGauge::ask_for_a_second_opinion() {
  if (!asking_.allows(context_.now, kHeartbeat)) return;
  for (const Member& mate : std::span(mates_).first(kWitnesses)) context_.post.sound(mate);
}

}  // namespace polder
