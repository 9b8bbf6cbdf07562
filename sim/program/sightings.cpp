#include "program/sightings.hpp"

#include <fmt/core.h>

#include <map>

#include "random.hpp"

namespace polder::sim {

Sightings::Sightings(Job& job, const Script& script, std::function<Bits()> look)
    : job_(job), script_(script), look_(std::move(look)) {
  if (!script.features.observes) return;
  own_ = job.list<Sighting>("own sightings");
  all_ = job.list<Sighting>("all sightings");
}

// The value names all that the worker had seen before. So it shows if it outlives one of its
// causes.
void Sightings::observe(const op::Observe& observe, const Step* step) {
  const Scope& scope = step ? static_cast<const Scope&>(*step) : job_;
  Bits past = observe.token;
  for (const Sighting& sighting : scope.get(own_)) past = mix(past, sighting.value);
  const std::vector<Bits> value = scope.observe([&] {
    std::vector<Bits> words(2 + observe.padding, past);
    words.front() = to_bits(from_bits<Triple>(look_()));
    return words;
  });
  if (value.size() != 2 + observe.padding || value.back() != past) {
    job_.fail(fmt::format("wrong read: {:#x} was observed in another history", observe.token));
  }
  last_ = {observe.token, value.front()};
  if (step) step->append(own_, last_);
}

std::vector<Bits> Sightings::in_place_of_tokens(std::vector<Bits> values) const {
  std::ranges::replace(values, last_.token, last_.value);
  return values;
}

std::vector<Bits> Sightings::note(std::vector<Bits> seen, const std::vector<Bits>& expected,
                                  const Step* step) const {
  for (std::size_t at = 0; at < std::min(seen.size(), expected.size()); ++at) {
    if (!script_.tokens.contains(expected[at])) continue;
    if (step) step->append(own_, Sighting{expected[at], seen[at]});
    seen[at] = expected[at];
  }
  return seen;
}

void Sightings::reconcile(const Step& step) const {
  std::map<Bits, Bits> values;
  const auto enter = [&](const Sighting& sighting) {
    const auto [known, is_new] = values.try_emplace(sighting.token, sighting.value);
    if (known->second == sighting.value) return is_new;
    job_.fail(fmt::format("wrong read: {:#x} was observed both as {:#x} and as {:#x}",
                          sighting.token, known->second, sighting.value));
  };
  std::vector<Sighting> distinct;
  for (const Sighting& sighting : step.get(own_)) {
    if (enter(sighting)) distinct.push_back(sighting);
  }
  step.all_gather(all_, distinct);
  step.wait();
  std::ranges::for_each(step.get(all_), enter);
}

}  // namespace polder::sim
