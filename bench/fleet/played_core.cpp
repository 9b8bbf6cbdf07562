#include "played_core.hpp"

#include <algorithm>
#include <limits>
#include <random>

namespace bench::fleet {

PlayedCore::PlayedCore(const Options& options, int machine) {
  constexpr double kHorizon = 3000;  // after which its speed is even
  constexpr double kPause = 0.2;
  std::mt19937_64 random(options.seed << 20 | machine);
  double speed =
      1e9 / std::uniform_real_distribution(options.fastest_ns, options.slowest_ns)(random);
  if (std::bernoulli_distribution(options.laggards)(random)) speed /= 2;
  std::exponential_distribution change(1 / options.spell);
  std::exponential_distribution pause(std::max(options.pauses / options.machines, 1e-12));
  bool is_slow = random() % 2 == 0;
  for (double now = 0, next_pause = pause(random); now < kHorizon; is_slow = !is_slow) {
    const Spell spell{now + change(random), is_slow ? speed / options.slowdown : speed};
    for (; next_pause < spell.end; next_pause = now + pause(random)) {
      spells_.push_back({next_pause, spell.speed});
      spells_.push_back({now = next_pause + kPause, 0});
    }
    if (spell.end > now) now = spells_.emplace_back(spell).end;
  }
  spells_.push_back({std::numeric_limits<double>::max(), speed});
}

auto PlayedCore::spell_at(double time) const -> std::vector<Spell>::const_iterator {
  return std::ranges::upper_bound(spells_, time, {}, &Spell::end);
}

double PlayedCore::time_after(double start, double work) const {
  for (auto spell = spell_at(start); work > 0; start = spell++->end) {
    const double possible = (spell->end - start) * spell->speed;
    if (possible >= work) return start + work / spell->speed;
    work -= possible;
  }
  return start;
}

double PlayedCore::work_between(double start, double end) const {
  double work = 0;
  for (auto spell = spell_at(start); start < end; start = spell++->end)
    work += (std::min(end, spell->end) - start) * spell->speed;
  return work;
}

}  // namespace bench::fleet
