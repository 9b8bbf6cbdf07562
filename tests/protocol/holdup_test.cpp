#include "protocol/membership/holdup.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace polder {
namespace {

// What is true of a machine. The verdict sees only the figures that follow from it.
struct Machine {
  double work = 1;
  double cores = 1;  // these three are factors on its time
  double crowding = 1;
  double cells = 1;
  double stalls = 0;  // a share of the time
  double round_trip = 0.001;
  double bytes = 1e5;
  double disk = 0.005;  // for a mebibyte
};

// Machines that all wait for the slowest in each round, and that are as uneven as virtual ones.
class Fleet {
 public:
  explicit Fleet(std::uint64_t seed) : random_(seed) {
    machines.resize(std::array{3, 4, 6, 16, 64}.at(random_() % 5));
    is_stencil_ = random_() % 2 == 0;
    round_ = between(0.005, 0.1);
    for (Machine& machine : machines) {
      machine = {.work = between(0.9, 1.1),
                 .cores = between(0.9, 1.2),
                 .crowding = between(1, 1.1),
                 .round_trip = between(0.0005, 0.003),
                 .disk = between(0.002, 0.04)};
    }
    victim = random_() % machines.size();
  }

  double between(double least, double most) {
    return std::uniform_real_distribution(least, most)(random_);
  }
  void make_a_stencil() { is_stencil_ = true; }

  std::vector<MachineFigures> figures() {
    std::vector<double> busy(machines.size());
    double time = 0;
    double rounds = 0;
    for (; time < 3 || rounds < 4; ++rounds) time += take_a_round(busy);
    std::vector<MachineFigures> all;
    for (std::size_t at = 0; at < machines.size(); ++at) {
      const Machine& one = machines[at];
      const auto strain = [](double share, double cost) {
        return Strain{static_cast<float>(std::min(share, 1.0)), static_cast<float>(cost)};
      };
      const double share = busy[at] / time;
      all.push_back({.waiting = static_cast<float>(1 - share),
                     .work = strain(share, 40e-6 * one.cores),
                     .cells = is_stencil_ ? strain(share, 2e-9 * slowness(one)) : Strain{},
                     .crowding = strain(share * (1 - 1 / one.crowding), one.crowding - 0.99),
                     .stalls = strain(one.stalls, std::max(one.stalls, 0.01)),
                     .link = strain(rounds * one.round_trip / time, one.round_trip),
                     .disk = strain(one.disk, one.disk),
                     .bytes_a_second = static_cast<float>(one.bytes)});
    }
    return all;
  }

  std::vector<Machine> machines;
  std::size_t victim = 0;

 private:
  static double slowness(const Machine& one) {
    return one.cores * one.crowding * one.cells / (1 - one.stalls);
  }

  // Once a second, some machine pauses for 200 ms.
  double take_a_round(std::vector<double>& busy) {
    const std::size_t paused = between(0, 1) < round_ ? random_() % machines.size() : -1;
    double longest = 0;
    for (std::size_t at = 0; at < machines.size(); ++at) {
      const Machine& one = machines[at];
      const double own =
          round_ * one.work * slowness(one) * between(0.8, 1.2) + (at == paused ? 0.2 : 0);
      busy[at] += own;
      longest = std::max(longest, own + one.round_trip);
    }
    return longest;
  }

  std::mt19937_64 random_;
  bool is_stencil_ = false;
  double round_ = 0;
};

void for_many_fleets(const auto& check) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Fleet fleet(seed);
    check(fleet, fleet.machines[fleet.victim]);
  }
}

void expect_blamed(Fleet& fleet, Cause cause, bool is_slow) {
  const std::optional<Holdup> holdup = find_holdup(fleet.figures());
  ASSERT_TRUE(holdup);
  EXPECT_EQ(std::tuple(holdup->machine, holdup->cause, holdup->is_slow),
            std::tuple(fleet.victim, cause, is_slow))
      << holdup->what;
}

TEST(Holdup, IsNobodyInACalmJobThatWaitsMuch) {
  double waiting = 0;
  for_many_fleets([&](Fleet& fleet, Machine&) {
    const std::vector<MachineFigures> figures = fleet.figures();
    waiting += figures.front().waiting / 500;
    EXPECT_FALSE(find_holdup(figures));
  });
  EXPECT_GT(waiting, 0.2);
}

TEST(Holdup, IsTheMachineThatLacksACoreInAnyWay) {
  for (double Machine::*factor : {&Machine::cores, &Machine::crowding, &Machine::cells}) {
    for_many_fleets([&](Fleet& fleet, Machine& victim) {
      if (factor == &Machine::cells) fleet.make_a_stencil();
      victim.*factor = fleet.between(factor == &Machine::cells ? 7 : 3, 20);
      expect_blamed(fleet, Cause::kCore, true);
    });
  }
}

TEST(Holdup, IsACoreIfAStallingMachineIsLateToAnswerToo) {
  for_many_fleets([](Fleet& fleet, Machine& victim) {
    victim.stalls = fleet.between(0.6, 0.95);
    victim.round_trip = fleet.between(0.03, 0.2);
    expect_blamed(fleet, Cause::kCore, true);
  });
}

TEST(Holdup, IsALinkOrADisk) {
  for_many_fleets([](Fleet& fleet, Machine& victim) {
    victim.round_trip = fleet.between(0.15, 2);
    expect_blamed(fleet, Cause::kLink, true);
  });
  for_many_fleets([](Fleet& fleet, Machine& victim) {
    victim.disk = fleet.between(0.8, 100);
    expect_blamed(fleet, Cause::kDisk, true);
  });
}

TEST(Holdup, IsNotSlowIfItOnlyHasMoreToDo) {
  for_many_fleets([](Fleet& fleet, Machine& victim) {
    victim.work = fleet.between(4, 100);
    expect_blamed(fleet, Cause::kCore, false);
  });
  for_many_fleets([](Fleet& fleet, Machine& victim) {
    victim.round_trip = fleet.between(0.4, 2);
    victim.bytes = 1e8;
    expect_blamed(fleet, Cause::kLink, false);
  });
}

TEST(Holdup, IsNoSlowMachineThatNobodyWaitsFor) {
  for_many_fleets([](Fleet& fleet, Machine& victim) {
    victim.cores = fleet.between(2, 10);
    victim.work = 0.8 / victim.cores;
    EXPECT_FALSE(find_holdup(fleet.figures()));
  });
}

TEST(Holdup, IsNobodyIfAllAilTogether) {
  for (double Machine::*factor : {&Machine::crowding, &Machine::round_trip, &Machine::disk}) {
    for_many_fleets([&](Fleet& fleet, Machine&) {
      const double usual = fleet.between(2, 10);
      for (Machine& machine : fleet.machines) machine.*factor = usual * fleet.between(0.9, 1.1);
      EXPECT_FALSE(find_holdup(fleet.figures()));
    });
  }
}

TEST(Holdup, IsNobodyWithoutFiguresToCompare) {
  const MachineFigures busy{.work = {1, 1}};
  EXPECT_FALSE(find_holdup({}));
  EXPECT_FALSE(find_holdup(std::vector{busy}));
  EXPECT_FALSE(find_holdup(std::vector{busy, {}, {}}));
}

}  // namespace
}  // namespace polder
