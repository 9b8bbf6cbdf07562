#include "protocol/saves/save_point_picker.hpp"

#include <algorithm>
#include <cmath>

#include "model/shape.hpp"

namespace polder {
namespace {

// Positions are reported once in a heartbeat, so a shorter sample would be mostly chance.
constexpr Duration kSample = 3 * kHeartbeat;
// A burst of short supersteps, as at a program's start, must not put a save far off.
constexpr Duration kHalfLife = 500ms;
// The rounds of a boundary follow each other at once, so reports show at most two of them.
constexpr std::size_t kLeastSightingsOfLegs = 3;

}  // namespace

void SavePointPicker::Legs::observe(Time now, const Progress& before, const Progress& seen) {
  if (seen.superstep != before.superstep) {
    if (sightings_ >= kLeastSightingsOfLegs && before_superstep_ > Round{}) {
      rounds_ = index(before.sent) - index(before_superstep_);
      took_ = now - entered_;
      ended_ = now;
    }
    before_superstep_ = before.sent;
    entered_ = now;
    sightings_ = 0;
  }
  if (seen.sent != before.sent) ++sightings_;
}

std::optional<double> SavePointPicker::Legs::supersteps_within(Duration lead, Time now,
                                                               Round sent) const {
  if (rounds_ == 0 || now - ended_ > 2 * took_) return std::nullopt;
  const double leg = 1 / static_cast<double>(rounds_);
  return leg * static_cast<double>(index(sent) - index(before_superstep_)) +
         std::max(leg, seconds(lead) / seconds(took_));
}

double SavePointPicker::Tempo::faded(Time now) const {
  const Duration idle = std::max(now - sampled - kSample, Duration());
  return per_second * std::exp2(-seconds(idle) / seconds(kHalfLife));
}

void SavePointPicker::observe(Time now, const Position& fastest) {
  if (latest_.levels.empty() || fastest.ordinal() < sampled_.ordinal()) {
    latest_ = sampled_ = fastest;
    tempos_.resize(fastest.levels.size());
    for (Tempo& tempo : tempos_) tempo.moved = tempo.sampled = now;
    legs_ = {};
  }
  legs_.observe(now, latest_[kJobLevel], fastest[kJobLevel]);
  const Range<Level> levels{kJobLevel, tempos_.size()};
  for (const Level level : levels) {
    if (fastest[level] != latest_[level]) tempos_[index(level)].moved = now;
  }
  now_ = now;
  latest_ = fastest;
  if (!sampling_.allows(now, kSample)) return;
  for (const Level level : levels) {
    if (latest_[level].superstep <= sampled_[level].superstep) continue;
    const std::uint64_t made = index(latest_[level].superstep) - index(sampled_[level].superstep);
    Tempo& tempo = tempos_[index(level)];
    // One superstep may have taken all the time since the last. Of several, most came in this
    // sample.
    const Duration took = made == 1 ? std::max(now - tempo.sampled, kSample) : kSample;
    tempo.per_second =
        std::max(static_cast<double>(made) / seconds(took), tempo.faded(now + kSample));
    tempo.sampled = now;
    active_level_ = level;
  }
  sampled_ = latest_;
}

SavePoint SavePointPicker::ahead(Level level, bool hurry) const {
  const std::uint64_t doubling = std::uint64_t{1} << std::min<std::size_t>(misses_, 20);
  const Tempo& tempo = tempos_.at(index(level));
  // A long superstep may be about to end.
  double under_way = std::min(1.0, tempo.per_second * seconds(now_ - tempo.moved));
  // So may the first, unless it has already shown that it is long. A missed line costs a save.
  if (tempo.per_second == 0 && now_ - tempo.sampled < 4 * lead_) under_way = 1;
  // An agent hears that a round has ended only with the next one.
  const double unseen = latest_[level].sent > latest_[level].passed ? 1 : 0;
  // A superstep ends most of a leg after its last round is sent, which makes up the rest of the
  // lead.
  const std::optional<double> by_legs =
      level == kJobLevel ? legs_.supersteps_within(lead_ / 2, now_, latest_[level].sent)
                         : std::nullopt;
  const auto expected = static_cast<std::uint64_t>(
      by_legs.value_or(unseen + under_way + tempo.faded(now_) * seconds(lead_)));
  return {level, latest_[level].superstep + doubling + (hurry && misses_ < 2 ? 0 : expected)};
}

}  // namespace polder
