#include "protocol/membership/quarantine.hpp"

#include <fmt/core.h>

#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr Duration kStrikesLapse = 5min;
constexpr std::size_t kMostEvictions = 3;

// A machine that stays sick is tried seven times in 30 hours.
constexpr Duration kFirstTerm = 30s;
constexpr int kGrowth = 4;
constexpr Duration kLongestTerm = 24h;
constexpr Duration kProbation = 1h;

}  // namespace

std::size_t strike(std::vector<Time>& mishaps, Time now) {
  std::erase_if(mishaps, [&](Time then) { return now - then > kStrikesLapse; });
  mishaps.push_back(now);
  return mishaps.size();
}

void Quarantine::note_exit(std::string sickness, bool was_evicted, Time now) {
  if (sickness.empty() && was_evicted && strike(evictions_, now) >= kMostEvictions) {
    sickness = fmt::format("it was replaced {} times in {} minutes", evictions_.size(),
                           kStrikesLapse / 1min);
  }
  if (sickness.empty()) return;
  term_ = exclusion(now) ? std::min(kGrowth * term_, kLongestTerm) : kFirstTerm;
  until_ = now + term_;
  reason_ = std::move(sickness);
}

std::optional<Exclusion> Quarantine::exclusion(Time now) const {
  if (reason_.empty() || now > until_ + kProbation) return std::nullopt;
  return Exclusion{reason_, std::max(until_, now) - now};
}

std::optional<Quarantine::Legacy> Quarantine::legacy(Time now) const {
  const std::optional<Exclusion> present = exclusion(now);
  return present ? std::optional(Legacy{*present, term_}) : std::nullopt;
}

void Quarantine::inherit(Legacy legacy, Time now) {
  reason_ = std::move(legacy.exclusion.reason);
  until_ = now + legacy.exclusion.left;
  term_ = legacy.term;
}

}  // namespace polder
