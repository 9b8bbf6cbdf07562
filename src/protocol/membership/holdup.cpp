#include "protocol/membership/holdup.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

namespace polder {
namespace {

using namespace std::chrono_literals;

// In a calm run on virtual machines, all workers wait for 20 to 40% of the time. So waiting alone
// names a machine only beyond that, and less counts only as far as its slowness explains it.
constexpr float kMuchWaiting = 0.5F;
constexpr float kMuchLoss = 0.3F;

constexpr float kVeryLongRoundTripSeconds = 0.03F;
constexpr float kBusyLinkBytesASecond = 1e6F;

struct Rule {
  Strain MachineFigures::*strain;
  Cause cause;
  float times;  // the usual cost, beyond which a machine is slow
  float least_cost;
  Duration lingers;     // or for the span of the workers' figures
  const char* if_slow;  // is given how many times the usual, the cost in ms, and the share in %
  const char* if_loaded;
};

constexpr std::array<Rule, 6> kRules{{
    // Among dozens of virtual machines, a few are always a third slower than the median.
    {&MachineFigures::work,
     Cause::kCore,
     1.5F,
     0,
     {},
     "its cores are {0:.1f} times as slow as is usual",
     "its workers take longer than the others"},
    // Cells differ, and up to here a stencil makes up for that with a smaller share.
    {&MachineFigures::cells,
     Cause::kCore,
     4,
     0,
     {},
     "a cell takes it {0:.1f} times as long as is usual",
     nullptr},
    {&MachineFigures::crowding, Cause::kCore, 4, 0, {}, "other programs take its cores", nullptr},
    {&MachineFigures::stalls, Cause::kCore, 4, 0, kFiguresSpan,
     "it stands still for {2:.0f}% of the time", nullptr},
    {&MachineFigures::link, Cause::kLink, 8, kLongRoundTripSeconds, kFiguresSpan + 1s,
     "a round trip over its link takes {1:.0f} ms", "its link carries more than the others"},
    // One sync on a sound disk can take seconds, and meanwhile the job steps on.
    {&MachineFigures::disk, Cause::kDisk, 8, 0.05F, 4 * kFiguresSpan,
     "its disk is {0:.0f} times as slow as is usual", nullptr},
}};

// One figure of all machines.
class Ranking {
 public:
  Ranking(std::span<const MachineFigures> machines, const auto& figure) {
    for (const MachineFigures& machine : machines) values_.push_back(std::invoke(figure, machine));
    std::ranges::sort(values_);
  }

  float least() const { return values_.front(); }
  void drop_unknown() { std::erase(values_, 0.0F); }

  // The median of the others, for a machine with that figure. Of two, the higher or the lower.
  float high_beside(float own) const { return beside(own, (values_.size() - 1) / 2); }
  float low_beside(float own) const { return beside(own, (values_.size() - 2) / 2); }

 private:
  float beside(float own, std::size_t place) const {
    if (values_.size() < 2) return 0;
    return values_[values_[place] < own ? place : place + 1];
  }

  std::vector<float> values_;
};

// Holds all machines against one rule.
class Comparison {
 public:
  Comparison(std::span<const MachineFigures> machines, const Rule& rule)
      : rule_(rule),
        shares_(machines, [&](const MachineFigures& one) { return (one.*rule.strain).share; }),
        costs_(machines, [&](const MachineFigures& one) { return (one.*rule.strain).cost; }),
        waits_(machines, &MachineFigures::waiting),
        traffic_(machines, &MachineFigures::bytes_a_second) {
    costs_.drop_unknown();
  }

  // How many times the usual cost it has, if that is too much.
  std::optional<float> slowness(const MachineFigures& machine) const {
    const float cost = (machine.*rule_.strain).cost;
    const float usual = costs_.high_beside(cost);
    const bool is_dear = usual > 0 && cost > std::max(rule_.least_cost, rule_.times * usual);
    return is_dear ? std::optional(cost / usual) : std::nullopt;
  }

  std::optional<Holdup> holdup(const MachineFigures& machine) const {
    auto [share, cost] = machine.*rule_.strain;
    const std::optional<float> times = slowness(machine);
    // Large frames fare far worse than such a link's round trips show. Where all wait, no machine's
    // work is what they wait for.
    if (rule_.cause == Cause::kLink && times && cost > kVeryLongRoundTripSeconds)
      share = std::max(share, waits_.least());
    float lost = share - shares_.high_beside(share);
    // For a disk it is the job's save that waits.
    if (rule_.cause != Cause::kDisk) lost = std::min(lost, waits_.low_beside(machine.waiting));
    const float explained = times ? std::min(lost, share * (1 - 1 / *times)) : 0;
    if (explained >= (rule_.cause == Cause::kDisk ? kMuchWaiting : kMuchLoss) &&
        !is_link_busy(machine)) {
      return Holdup{
          .cause = rule_.cause,
          .is_slow = true,
          .share = explained,
          .lingers = rule_.lingers > 0s ? rule_.lingers : machine.span,
          .what = fmt::format(fmt::runtime(rule_.if_slow), *times, cost * 1e3F, share * 100)};
    }
    const bool is_loaded = rule_.cause == Cause::kLink ? times.has_value() : true;
    if (lost < kMuchWaiting || rule_.if_loaded == nullptr || !is_loaded) return std::nullopt;
    return Holdup{.cause = rule_.cause,
                  .share = lost,
                  .lingers = std::max(rule_.lingers, machine.span),
                  .what = rule_.if_loaded};
  }

 private:
  // A queue of its own making would delay any machine in its place.
  bool is_link_busy(const MachineFigures& machine) const {
    const float bytes = machine.bytes_a_second;
    return rule_.cause == Cause::kLink &&
           bytes > std::max(kBusyLinkBytesASecond, 2 * traffic_.high_beside(bytes));
  }

  const Rule& rule_;
  Ranking shares_;
  Ranking costs_;
  Ranking waits_;
  Ranking traffic_;
};

// A machine without a core is also late to read its link, and to hear from its disk.
bool goes_before(const Holdup& one, const Holdup& other) {
  if (one.is_slow != other.is_slow) return one.is_slow;
  if (one.machine == other.machine && one.cause != other.cause) return one.cause < other.cause;
  return one.share > other.share;
}

}  // namespace

std::string_view name_of(Cause cause) {
  constexpr std::array kNames{"core", "link", "disk"};
  return kNames.at(index(cause));
}

std::optional<Holdup> find_holdup(std::span<const MachineFigures> machines) {
  std::optional<Holdup> worst;
  for (const Rule& rule : kRules) {
    const Comparison comparison(machines, rule);
    for (std::size_t machine = 0; machine < machines.size(); ++machine) {
      std::optional<Holdup> found = comparison.holdup(machines[machine]);
      if (found) found->machine = machine;
      if (found && (!worst || goes_before(*found, *worst))) worst = std::move(found);
    }
  }
  return worst;
}

bool is_slower(std::span<const MachineFigures> machines, std::size_t machine) {
  return std::ranges::any_of(kRules, [&](const Rule& rule) {
    return Comparison(machines, rule).slowness(machines[machine]).has_value();
  });
}

}  // namespace polder
