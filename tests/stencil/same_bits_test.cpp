// A stencil in which every cell in reach matters, on random grids and shapes, against a plain loop.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <mutex>
#include <numeric>
#include <random>
#include <set>

#include "everywhere.hpp"
#include "polder/stencil.hpp"
#include "stencil/grid.hpp"

namespace polder::testing {
namespace {

using stencil::for_each_point;
using Word = std::uint32_t;

std::uint64_t hash_of(const Point3& point, std::uint64_t value) {
  for (const Index index : point.at) value = (value ^ (value >> 29) ^ index) * 0x9e3779b97f4a7c15;
  return value ^ (value >> 32);
}

enum class Source : std::uint8_t { kFormula, kArray, kArrayOnDemand, kField };

// A blot starts at a cell when it is stirred, and spreads at full reach. Zeros are at rest.
struct Blots {
  Box3 grid;
  Point3 reach;
  std::vector<Index> advances;
  std::multimap<Index, Point3> stirs;  // by step, counted through all advances
  bool starts_blank = false;
  bool runs_on = true;            // into the next superstep
  bool reaches_by_rules = false;  // while the stencil declares 1
  bool is_ended_by_review = false;
  bool rest_lasts = false;  // and each advance is taken in two
  std::vector<Point3> nodes;
  std::vector<CellLink> links;
  std::array<bool, 3> wraps{};
  Source source_of_ground = Source::kFormula;
  std::optional<std::vector<Box3>> far_grounds;  // only cells in reach of these read beyond 1

  bool has_far_ground_in(const Box3& box) const {
    const auto meets = [&](const Box3& ground) { return !intersection(box, ground).empty(); };
    return !far_grounds || std::ranges::any_of(*far_grounds, meets);
  }
  Box3 read_by(const Point3& at) const {
    const Box3 far = grown(stencil::box_of(at), reach, reach);
    const Point3 near{std::min<Index>(reach[0], 1), 1, 1};
    return has_far_ground_in(far) ? far : grown(stencil::box_of(at), near, near);
  }

  Point3 wrapped(Point3 point) const {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const Index extent = grid.end[axis];
      if (wraps.at(axis)) point[axis] = (point[axis] % extent + extent) % extent;
    }
    return point;
  }
  bool has(const Point3& point) const { return grid.contains(wrapped(point)); }

  Word ground(const Point3& point) const { return has(point) ? hash_of(wrapped(point), 1) | 1 : 7; }
  Word initial(const Point3& point) const { return starts_blank ? 0 : hash_of(point, 2); }
  static bool is_watched(Index step) { return step % 7 == 3; }

  Word next(const Point3& at, Index step, auto value, auto ground) const {
    Word sum = 0;
    for_each_point(read_by(at), [&](const Point3& point) {
      sum = sum * 31 + value(point) * ground(point) + (value(at) == 0 ? 0 : ground(point));
    });
    for (auto [stir, end] = stirs.equal_range(step); stir != end; ++stir) sum += stir->second == at;
    return sum ^ (sum >> 15);
  }

  static Word initial_in_transit(std::size_t link, Index age) { return hash_of({0, 0, age}, link); }

  // A node follows from its cell, the nodes in reach and all that it hears, and changes the cell.
  Word next_of_node(std::size_t node, Word& cell, auto old_value, auto heard) const {
    Word value = 0;
    for (std::size_t other = 0; other < nodes.size(); ++other) {
      if (read_by(nodes[node]).contains(nodes[other])) value = value * 29 + old_value(other);
    }
    for (std::size_t link = 0; link < links.size(); ++link) {
      if (links[link].to == node) value = value * 31 + heard(link);
    }
    value = value * 33 + cell;
    cell ^= value >> 3;
    return value;
  }
};

struct Outcome {
  std::uint64_t cells = 0;
  std::uint64_t watched = 0;
  std::string text() const { return fmt::format("{:x} {:x}", cells, watched); }
};

Outcome undivided(const Blots& blots) {
  std::vector<Word> now;
  for_each_point(blots.grid, [&](const Point3& point) { now.push_back(blots.initial(point)); });
  std::vector<std::uint64_t> totals(now.size());
  const auto value = [&](const Point3& point) {
    return blots.has(point) ? now[ordinal_in(blots.grid, blots.wrapped(point))] : 0;
  };
  std::vector<Word> nodes(blots.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::vector<std::vector<Word>> past;  // the nodes, by step
  Outcome outcome;
  for (Index step = 0; step < std::reduce(blots.advances.begin(), blots.advances.end()); ++step) {
    std::vector<Word> next;
    const std::vector<Word> old_nodes = nodes;
    for_each_point(blots.grid, [&](const Point3& at) {
      Word word =
          blots.next(at, step, value, [&](const Point3& point) { return blots.ground(point); });
      for (std::size_t node = 0; node < nodes.size(); ++node) {
        if (blots.nodes[node] != at) continue;
        nodes[node] = blots.next_of_node(
            node, word, [&](std::size_t other) { return old_nodes[other]; },
            [&](std::size_t link) {
              const Index sent = step - blots.links[link].delay;
              return sent < 0 ? Blots::initial_in_transit(link, -1 - sent)
                              : past[sent][blots.links[link].from];
            });
      }
      totals[next.size()] += word;
      next.push_back(word);
      if (Blots::is_watched(step)) outcome.watched += hash_of(at, word + step);
    });
    now = std::move(next);
    past.push_back(nodes);
    if (Blots::is_watched(step))
      outcome.watched = std::accumulate(nodes.begin(), nodes.end(), outcome.watched);
  }
  for_each_point(blots.grid, [&](const Point3& at) {
    outcome.cells += hash_of(at, value(at)) + hash_of(at, totals[ordinal_in(blots.grid, at)] + 1);
  });
  return outcome;
}

template <std::size_t N>
class Divided {
 public:
  Divided(Job& job, const Blots& blots, const StencilOptions& options)
      : job_(job),
        blots_(blots),
        stencil_(job, "blots", core::narrow<N>(blots.grid).end,
                 blots.reaches_by_rules ? 1 : blots.reach[2], with_wraps(options)),
        values_(stencil_.template field<Word>()),
        totals_(stencil_.template record<std::uint64_t>()),
        ground_(stencil_.template constant<Word>(
            [&](const Box<N>& box, const FieldView<Word, N>& cells) {
              const std::vector<Index> read =
                  source_ ? job_.get_box(*source_, box) : ground_in(box);
              auto next = read.begin();
              each(box, [&](const Point3& point) { at(cells, point) = *next++; });
            },
            blots.ground({-1, -1, -1}))),
        watched_here_(job.state<std::uint64_t>("watched here")),
        watched_(job.state<std::uint64_t>("watched")),
        cells_(job.state<std::uint64_t>("cells")) {
    std::vector<Point<N>> cells;
    for (const Point3& cell : blots.nodes)
      cells.push_back(core::narrow<N>(stencil::box_of(cell)).begin);
    if (!cells.empty()) network_ = stencil_.template network<Word>("network", cells, blots.links);
    if (blots.source_of_ground != Source::kFormula) lay_ground();
  }

  // Returns the boxes that this worker has held between advances.
  std::set<std::string> run() {
    for (const Step& step : job_.once()) {
      const Slice<N> own = stencil_.own(step);
      each(own.box(),
           [&](const Point3& point) { at(own.write(values_), point) = blots_.initial(point); });
      if (network_) own.set(*network_, [](const Node<Word, N>& node) { return node.number(); });
      if (network_)
        own.for_each_in_transit(*network_, [](std::size_t link, Index age, Word& value) {
          value = Blots::initial_in_transit(link, age);
        });
    }
    std::set<std::string> boxes;
    Index first = 0;
    for (const Index steps : blots_.advances) {
      for (const Step& step : job_.once()) stencil_.keep(step);
      stencil_.advance(steps / 2, rules(first + 1, false));  // a wrong turn
      for (const Step& step : job_.once()) stencil_.revert(step);
      const Index early = blots_.rest_lasts ? steps / 3 : 0;
      if (early > 0) advance(first, early);
      advance(first + early, steps - early);
      for (const Step& step : job_.once())
        boxes.insert(describe(core::widen(stencil_.own(step).box()), N));
      first += steps;
    }
    for (const Step& step : job_.once()) {
      const Slice<N> own = stencil_.own(step);
      std::uint64_t sum = 0;
      each(own.box(), [&](const Point3& point) {
        sum += hash_of(point, at(own.read(values_), point)) +
               hash_of(point, at(own.update(totals_), point) + 1);
      });
      step.sum(cells_, sum);
      step.sum(watched_, step.get(watched_here_));
    }
    if (job_.rank() == 0) job_.print(Outcome{job_.get(cells_), job_.get(watched_)}.text());
    return boxes;
  }

 private:
  std::vector<Index> ground_in(const Box<N>& box) const {
    std::vector<Index> ground;
    each(box, [&](const Point3& point) { ground.push_back(blots_.ground(point)); });
    return ground;
  }

  void lay_ground() {
    const Box<N> grid = core::narrow<N>(blots_.grid);
    if (blots_.source_of_ground == Source::kField) {
      source_ = other_.emplace(job_, "ground", grid.end, 1).template field<Index>("ground");
    } else {
      const bool is_open = blots_.source_of_ground == Source::kArray;
      source_ = job_.array<Index>("ground", Layout<N>::strips(grid, job_.ranks()),
                                  {.access = is_open ? Access::kOpen : Access::kOpenOnDemand});
    }
    for (const Step& step : job_.once()) {
      if (step.rank() == 0) step.put(*source_, grid, ground_in(grid));
    }
  }

  StencilOptions with_wraps(StencilOptions options) const {
    options.periodic.assign(blots_.wraps.end() - N, blots_.wraps.end());
    return options;
  }

  static void each(const Box<N>& box, auto visit) { for_each_point(core::widen(box), visit); }
  template <class T>
  static T& at(const FieldView<T, N>& cells, const Point3& point) {
    if constexpr (N == 2) {
      return cells(point[1], point[2]);
    } else {
      return cells(point[0], point[1], point[2]);
    }
  }

  void advance(Index first, Index steps) {
    Rules<N> counting = rules(first, true);
    if (blots_.is_ended_by_review && steps > 0) {
      counting.period = steps / std::gcd(steps, 6);
      counting.review = [=](const Step&, Index end) { return end < steps; };
    }
    EXPECT_EQ(stencil_.advance(counting.review ? 3 * steps : steps, counting), steps);
    prepared_.clear();
    unsettled_.clear();
  }

  void step(const Slice<N>& slice, Index first) const {
    EXPECT_TRUE(prepared_.at(slice.step()).covers(slice.box()));
    EXPECT_TRUE(blots_.grid.covers(core::widen(slice.box())));
    const auto is_held = [&](const Point3& point) {
      return !blots_.reaches_by_rules || blots_.has(point);
    };
    const auto value = [&](const Point3& point) {
      return is_held(point) ? at(slice.read(values_), point) : 0;
    };
    const auto ground = [&](const Point3& point) {
      return is_held(point) ? at(slice.read(ground_), point) : blots_.ground(point);
    };
    each(slice.box(), [&](const Point3& point) {
      at(slice.write(values_), point) = blots_.next(point, first + slice.step(), value, ground);
    });
    if (network_)
      slice.set(*network_, [&](const Node<Word, N>& node) {
        return blots_.next_of_node(
            node.number(), at(slice.write(values_), core::widen(node.cell())),
            [&](std::size_t other) { return slice.read(*network_, other); },
            [&](std::size_t link) { return node.heard(link); });
      });
    each(slice.owned(), [&](const Point3& point) {
      at(slice.update(totals_), point) += at(slice.write(values_), point);
    });
  }

  Rules<N> rules(Index first, bool counts) {
    Rules<N> rules{
        .kernel = [=, this](const Slice<N>& slice) { step(slice, first); },
        .rests =
            [this](const Slice<N>& slice) {
              Word any = 0;
              each(slice.box(),
                   [&](const Point3& point) { any |= at(slice.read(values_), point); });
              return any == 0;
            },
        .prepare =
            [=, this](const Box<N>& cells, Index from, Index to) {
              for (Index step = from; step < to; ++step) {
                EXPECT_TRUE(prepared_.insert_or_assign(step, cells).second || blots_.runs_on);
              }
              std::vector<Box<N>> stirred;
              for (const auto& [step, point] : blots_.stirs) {
                if (step < first + from || step >= first + to) continue;
                stirred.push_back(core::narrow<N>({point, plus(point, {1, 1, 1})}));
              }
              return stirred;
            },
        .watches = [=](Index step) { return counts && Blots::is_watched(first + step); },
        .watch =
            [=, this](const Slice<N>& slice) {
              std::uint64_t sum = 0;
              each(slice.box(), [&](const Point3& point) {
                sum += hash_of(point, at(slice.read(values_), point) + first + slice.step());
              });
              if (network_)
                slice.for_each_node(*network_,
                                    [&](const Node<Word, N>& node) { sum += node.value(); });
              const std::scoped_lock lock(mutex_);
              unsettled_[slice.step()] += sum;
            },
    };
    const auto settle_before = [this](const Step& step, Index end) {
      std::erase_if(prepared_, [&](const auto& entry) { return entry.first < end; });
      for (; !unsettled_.empty() && unsettled_.begin()->first < end;
           unsettled_.erase(unsettled_.begin())) {
        step.set(watched_here_, step.get(watched_here_) + unsettled_.begin()->second);
      }
    };
    if (blots_.runs_on) {
      rules.settle_before = settle_before;
    } else {
      rules.settle = [=](const Step& step) {
        settle_before(step, std::numeric_limits<Index>::max());
      };
    }
    if (blots_.reaches_by_rules) rules.reach = blots_.reach[2];
    rules.rest_lasts = blots_.rest_lasts;
    if (blots_.far_grounds) {
      rules.reads_far = [this](const Slice<N>& slice) {
        return blots_.has_far_ground_in(core::widen(slice.box()));
      };
    }
    return rules;
  }

  Job& job_;
  const Blots& blots_;
  Stencil<N> stencil_;
  Field<Word> values_;
  Record<std::uint64_t> totals_;
  Constant<Word> ground_;
  std::optional<Stencil<N>> other_;
  std::optional<Array<Index, N>> source_;  // of the ground. No test may read words by index
  std::optional<CellNetwork<Word>> network_;
  State<std::uint64_t> watched_here_;
  State<std::uint64_t> watched_;
  State<std::uint64_t> cells_;
  std::map<Index, Box<N>> prepared_;  // these two by step
  std::map<Index, std::uint64_t> unsettled_;
  std::mutex mutex_;
};

constexpr int kFirstSeedWithLinks = 1000;
constexpr int kFirstPeriodicSeed = 2000;
constexpr int kFirstSeedWithFarGround = 3000;

auto seeds_from(int first, int count) { return ::testing::Range(first, first + count); }

class SameBits : public ::testing::TestWithParam<int> {
 protected:
  Index draw(Index least, Index most) {
    return least + static_cast<Index>(random_() % (most - least + 1));
  }

  Blots draw_blots(bool is_solid) {
    const Index reach = draw(0, 3) == 0 ? 2 : 1;
    const bool is_sliver = draw(0, 5) == 0;
    Blots blots{is_solid    ? Box3{{}, {draw(1, 40), draw(1, 30), draw(1, 50 / reach / reach)}}
                : is_sliver ? Box3{{}, {1, draw(1, 3), draw(1, 900)}}
                            : Box3{{}, {1, draw(1, 300), draw(1, 500 / reach)}},
                {is_solid ? reach : 0, reach, reach},
                {draw(0, 25), draw(1, 30)}};
    blots.starts_blank = draw(0, 2) > 0;
    for (Index stir = draw(1, 3); stir > 0; --stir) {
      const Point3& end = blots.grid.end;
      blots.stirs.emplace(draw(0, 30),
                          Point3{draw(0, end[0] - 1), draw(0, end[1] - 1), draw(0, end[2] - 1)});
    }
    blots.runs_on = GetParam() % 3 > 0;
    blots.reaches_by_rules = GetParam() % 2 > 0;
    blots.is_ended_by_review = GetParam() % 5 > 2;
    blots.rest_lasts = GetParam() >= kFirstSeedWithLinks && GetParam() % 7 < 4;
    if (GetParam() >= kFirstSeedWithFarGround) {
      draw_far_grounds(blots);
      if (draw(0, 1) == 0) draw_network(blots);
    } else if (GetParam() >= kFirstPeriodicSeed) {
      blots.wraps = {is_solid && draw(0, 2) > 0, draw(0, 2) > 0, draw(0, 2) > 0};
    } else if (GetParam() >= kFirstSeedWithLinks) {
      draw_network(blots);
    }
    return blots;
  }

  void draw_far_grounds(Blots& blots) {
    const Index reach = blots.reach[0] > 0 ? 2 : draw(2, 5);
    blots.reach = {blots.reach[0] > 0 ? reach : 0, reach, reach};
    blots.reaches_by_rules = true;
    blots.far_grounds.emplace();
    for (Index count = draw(0, 5); count > 0; --count) {
      Box3& ground = blots.far_grounds->emplace_back();
      for (std::size_t axis = 0; axis < 3; ++axis) {
        const Index end = blots.grid.end[axis];
        ground.begin[axis] = draw(0, end - 1);
        ground.end[axis] = std::min(end, ground.begin[axis] + draw(1, 1 + end / draw(3, 30)));
      }
    }
  }

  // Most links are short, and as quick as they can be.
  void draw_network(Blots& blots) {
    Point3 cell;
    for (std::size_t node = 0; node < 24; ++node) {
      const Index away = std::array<Index, 3>{1000, 20, 1}.at(node % 3);
      for (std::size_t axis = 0; axis < 3; ++axis) {
        cell[axis] = draw(std::max<Index>(cell[axis] - away, 0),
                          std::min(cell[axis] + away, blots.grid.end[axis] - 1));
      }
      blots.nodes.push_back(cell);
      if (node == 0) continue;
      const Index least =
          least_delay(blots.nodes[node - 1], cell, blots.reaches_by_rules ? 1 : blots.reach[2]);
      blots.links.push_back({node - 1, node, least});
      blots.links.push_back({node, node - 1, least + draw(0, 1) * draw(0, 15)});
    }
  }

  // From legs of one step in a superstep each, to legs that are deeper than a box.
  StencilOptions draw_options() {
    StencilOptions options{.cell_time = std::chrono::nanoseconds(1 << draw(4, 17)),
                           .threads = draw(0, 4) > 0};
    if (draw(0, 1) == 0) options.exchange_every = draw(1, 20);
    return options;
  }

  std::unique_ptr<Hub> draw_hub() {
    constexpr std::array kShapes{"1", "4", "2x3", "3x4", "2x2x3", "11x1", "5x2"};
    return draw_seats(kShapes.at(draw(0, std::ssize(kShapes) - 1)));
  }

  std::unique_ptr<Hub> draw_seats(std::string_view shape) {
    auto hub = std::make_unique<Hub>(shape);
    const Index seat_size = draw(1, 3);
    std::erase_if(hub->seat_starts, [&](Rank rank) {
      return index(rank) % hub->shape.sizes.back() % seat_size != 0;
    });
    return hub;
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(SameBits, AsOneUndividedRunAndAgainFromSaves) {
  const bool is_solid = GetParam() % 4 == 0;
  const Blots blots = draw_blots(is_solid);
  const StencilOptions options = draw_options();
  const std::unique_ptr<Hub> hub = draw_hub();
  const Program program = [&](Job& job) {
    is_solid ? Divided<3>(job, blots, options).run() : Divided<2>(job, blots, options).run();
  };
  ASSERT_EQ(hub->run(program), "");
  EXPECT_EQ(hub->lines, std::vector{undivided(blots).text()});
  for (int replay = 0; replay < 4; ++replay) {
    const auto rank =
        static_cast<Rank>(hub->seat_starts.at(draw(0, std::ssize(hub->seat_starts) - 1)));
    const auto& saves = hub->workers[index(rank)].saves;
    EXPECT_EQ(hub->replay(rank, saves.at(draw(0, std::ssize(saves) - 1)), program), "");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SameBits, ::testing::Range(0, 60));
INSTANTIATE_TEST_SUITE_P(WithLinks, SameBits, seeds_from(kFirstSeedWithLinks, 20));
INSTANTIATE_TEST_SUITE_P(Periodic, SameBits, seeds_from(kFirstPeriodicSeed, 20));
INSTANTIATE_TEST_SUITE_P(WithFarGround, SameBits, seeds_from(kFirstSeedWithFarGround, 20));

class ManyLegs : public SameBits {};

// Teams run ahead as their threads happen to, also past saves. A replay never does.
TEST_P(ManyLegs, GiveTheSameBitsAndPacketsHoweverFarTeamsRunAhead) {
  Blots blots = draw_blots(false);
  blots.grid = hull(blots.grid, {{}, {1, 200, 200}});
  blots.advances = {draw(30, 50)};
  Hub hub(GetParam() % 4 == 0 ? "13x5" : "2x2");
  const auto cell_time = std::chrono::nanoseconds(draw(50, 200) * 1'000'000) *
                         std::ssize(hub.seat_starts) / blots.grid.size();
  const Program program = [&](Job& job) { Divided<2>(job, blots, {cell_time}).run(); };
  ASSERT_EQ(hub.run(program), "");
  EXPECT_EQ(hub.lines, std::vector{undivided(blots).text()});
  for (int replay = 0; replay < 6; ++replay) {
    const Rank rank = hub.seat_starts.at(draw(0, std::ssize(hub.seat_starts) - 1));
    const auto& saves = hub.workers[index(rank)].saves;
    EXPECT_EQ(hub.replay(rank, saves.at(draw(0, std::ssize(saves) - 1)), program), "");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManyLegs, ::testing::Range(0, 12));
INSTANTIATE_TEST_SUITE_P(WithLinks, ManyLegs, seeds_from(kFirstSeedWithLinks, 4));
INSTANTIATE_TEST_SUITE_P(Periodic, ManyLegs, seeds_from(kFirstPeriodicSeed, 4));
INSTANTIATE_TEST_SUITE_P(WithFarGround, ManyLegs, seeds_from(kFirstSeedWithFarGround, 8));

// Rank 1 stands still before its first step, until rank 0 has reached the next superstep. None has
// over 15 steps, in which a change crosses a sixth of a box.
void run_past_a_paused_neighbour(bool settles) {
  std::atomic<bool> has_run_on = false;
  const auto hub = run_and_replay("2x1", [&](Job& job) {
    Stencil<2> grid(job, "grid", {200, 100}, 1, {.cell_time = std::chrono::microseconds(10)});
    const auto counts = grid.field<Index>();
    const auto total = job.state<Index>("total");
    Rules<2> rules;
    rules.kernel = [&, rank = job.rank()](const Slice<2>& slice) {
      if (rank == 1) has_run_on.wait(false);
      if (slice.step() == 15 && !has_run_on.exchange(true)) has_run_on.notify_all();
      slice.set(counts, [now = slice.read(counts)](Index y, Index x) { return now(y, x) + 1; });
    };
    if (settles) {
      rules.settle_before = [](const Step& step, Index end) {
        EXPECT_LE(end, 15 * (step.number() + 1));
      };
    }
    grid.advance(45, rules);
    for (const Step& step : job.once()) {
      const Slice<2> own = grid.own(step);
      Index sum = 0;
      own.for_each_cell([&](Index y, Index x) { sum += own.read(counts)(y, x); });
      step.sum(total, sum);
    }
    if (job.rank() == 0) job.print(std::to_string(job.get(total)));
  });
  EXPECT_EQ(hub->lines, std::vector<std::string>{"900000"});
  EXPECT_GE(index(hub->workers[0].saves.back().position[kJobLevel].superstep), 4);
}

TEST(RunningAhead, GoesOnPastASaveWhileANeighbourIsPaused) { run_past_a_paused_neighbour(false); }
TEST(RunningAhead, DoesSoWithRulesThatSettleToo) { run_past_a_paused_neighbour(true); }

// A stall spreads by one group of teams in each leg. These four groups lie in a row, a superstep
// has one leg, and no census falls between the 8th and the 16th.
TEST(RunningAhead, DistantPodsEndSuperstepsWhileATeamStandsStill) {
  constexpr Index kStall = 20;
  std::atomic<bool> has_gone_on = false;
  Hub hub("9x8");
  hub.save_every.clear();
  const Program program = [&](Job& job) {
    Stencil<2> grid(job, "grid", {8, 4608}, 1, {.exchange_every = 2, .access = Access::kClosed});
    const auto counts = grid.field<Index>();
    Rules<2> rules{.undo = [](Index) {}};
    rules.kernel = [&, rank = job.rank()](const Slice<2>& slice) {
      if (rank == 0 && slice.step() >= kStall) has_gone_on.wait(false);
      slice.set(counts, [now = slice.read(counts)](Index y, Index x) { return now(y, x) + 1; });
    };
    rules.settle_before = [&](const Step& step, Index end) {
      if (step.rank() == 71 && end == kStall + 4 && !has_gone_on.exchange(true))
        has_gone_on.notify_all();
    };
    grid.advance(kStall + 6, rules);
    for (const Step& step : job.once()) {
      const Slice<2> own = grid.own(step);
      own.for_each_cell([&](Index y, Index x) { ASSERT_EQ(own.read(counts)(y, x), kStall + 6); });
    }
  };
  EXPECT_EQ(hub.run(program), "");
}

class OtherSeats : public SameBits {};

// Each resume starts a few supersteps after the last, so some start while the cells change hands.
TEST_P(OtherSeats, GiveTheSameBitsInTheSameRounds) {
  const Blots blots = draw_blots(false);
  const StencilOptions options = draw_options();
  const Program program = [&](Job& job) { Divided<2>(job, blots, options).run(); };
  const auto job_saves = [](const Hub::Worker& worker) {
    std::vector<from_worker::Saved> saves = worker.saves;
    std::erase_if(saves, [](const auto& save) { return save.point.level != kJobLevel; });
    return saves;
  };
  std::unique_ptr<Hub> hub = draw_hub();
  ASSERT_EQ(hub->run(program), "");
  const Position end = hub->workers.front().saves.back().position;
  for (int resume = 0; resume < 3 && job_saves(hub->workers.front()).size() > 1; ++resume) {
    std::unique_ptr<Hub> next = draw_seats(hub->shape.text());
    next->first_seat_starts = hub->first_seat_starts.value_or(hub->seat_starts);
    const Index last = std::ssize(job_saves(hub->workers.front())) - 2;
    const Index save = draw(0, resume == 0 ? last : std::min<Index>(last, 2));
    for (const Hub::Worker& worker : hub->workers) {
      next->origins.push_back(job_saves(worker).at(save).state);
    }
    hub = std::move(next);
    ASSERT_EQ(hub->run(program), "");
    EXPECT_EQ(hub->lines, std::vector{undivided(blots).text()});
    EXPECT_EQ(hub->workers.front().saves.back().position, end);
    const Rank rank = hub->seat_starts.back();
    EXPECT_EQ(hub->replay(rank, hub->workers[index(rank)].saves.front(), program), "");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OtherSeats, ::testing::Range(0, 20));
INSTANTIATE_TEST_SUITE_P(WithLinks, OtherSeats, seeds_from(kFirstSeedWithLinks, 5));
INSTANTIATE_TEST_SUITE_P(Periodic, OtherSeats, seeds_from(kFirstPeriodicSeed, 5));
INSTANTIATE_TEST_SUITE_P(WithFarGround, OtherSeats, seeds_from(kFirstSeedWithFarGround, 8));

class EverySave : public SameBits {
 protected:
  // Small enough to run once for each save, and no option follows from another.
  Blots draw_small_blots(bool is_solid) {
    Blots blots = draw_blots(is_solid);
    blots.grid.end = is_solid ? Point3{draw(1, 12), draw(1, 9), draw(1, 9)}
                              : Point3{1, draw(1, 60), draw(1, 60)};
    blots.advances = {draw(0, 3), draw(1, 16)};
    const Point3 end = blots.grid.end;
    blots.stirs = {{draw(0, 4), {draw(0, end[0] - 1), draw(0, end[1] - 1), draw(0, end[2] - 1)}}};
    for (bool* option :
         {&blots.runs_on, &blots.reaches_by_rules, &blots.is_ended_by_review, &blots.rest_lasts})
      *option = draw(0, 1) == 0;
    blots.source_of_ground = static_cast<Source>(draw(0, 3));
    if (const Index kind = draw(0, 2); kind == 0) {
      blots.wraps = {is_solid && draw(0, 1) == 0, draw(0, 1) == 0, draw(0, 1) == 0};
    } else if (kind == 1) {
      draw_network(blots);
    }
    return blots;
  }
};

TEST_P(EverySave, ResumesOnOtherSeatsToTheSameBits) {
  const bool is_solid = draw(0, 3) == 0;
  const Blots blots = draw_small_blots(is_solid);
  StencilOptions options = draw_options();
  if (draw(0, 1) == 0) options.cell_time = std::chrono::seconds(1);  // a superstep for each step
  options.access = draw(0, 1) == 0 ? Access::kOpen : Access::kClosed;
  const Program program = [&](Job& job) {
    is_solid ? Divided<3>(job, blots, options).run() : Divided<2>(job, blots, options).run();
  };
  const std::vector expected{undivided(blots).text()};
  const char* const shape = std::array{"4", "2x3", "2x2x2"}.at(draw(0, 2));
  const std::unique_ptr<Hub> first = draw_seats(shape);
  ASSERT_EQ(first->run(program), "");
  ASSERT_EQ(first->lines, expected);
  for (std::size_t number = job_saves_of(*first).size(); number-- > 0;) {
    SCOPED_TRACE(number);
    std::unique_ptr<Hub> next;
    while (!next || next->seat_starts == first->seat_starts) next = draw_seats(shape);
    next->resume_from(*first, number);
    ASSERT_EQ(next->run(program), "");
    ASSERT_EQ(next->lines, expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EverySave, ::testing::Range(0, 40));

TEST(Cuts, FollowTheCellsThatMove) {
  const Blots blots{{{}, {1, 400, 400}}, {0, 1, 1}, {2, 12, 12}, {{0, {0, 20, 20}}}, true};
  Hub hub("2x2");
  std::atomic<int> moved = 0;
  ASSERT_EQ(hub.run([&](Job& job) {
    moved += Divided<2>(job, blots, {.cell_time = std::chrono::microseconds(10)}).run().size() > 1;
  }),
            "");
  EXPECT_EQ(moved, 4);
  EXPECT_EQ(hub.lines, std::vector{undivided(blots).text()});
}

// The dear cells are a quarter of the grid, and rain alone makes any cell move.
TEST(Cuts, FitRainAndCostsBeforeTheFirstStep) {
  constexpr Index kSide = 768;
  std::array<std::atomic<Index>, 36> work{};
  const auto cost_at = [](Index y) { return y < kSide / 4 ? 5 : 1; };
  const Program program = [&](Job& job) {
    Stencil<2> stencil(job, "rain", {kSide, kSide}, 1);
    stencil.field<Word>();
    const Box<2> rain{{}, {kSide, kSide / 2}};
    stencil.advance(1,
                    {.kernel =
                         [&, rank = job.rank()](const Slice<2>& slice) {
                           slice.for_each_cell([&](Index y, Index x) {
                             if (rain.contains({y, x})) work.at(rank) += cost_at(y);
                           });
                         },
                     .rests = [](const Slice<2>&) { return true; },
                     .prepare = [&](const Box<2>&, Index first,
                                    Index end) { return std::vector(end - first, rain); },
                     .settle_before = [](const Step&, Index) {},
                     .cost = [&](const Slice<2>& slice) { return cost_at(slice.box().begin[0]); }});
  };
  ASSERT_EQ(Hub("6x6").run(program), "");
  const Index due = kSide * kSide / std::ssize(work);
  for (const std::atomic<Index>& done : work) EXPECT_LT(done, due * 5 / 4);
}

TEST(Cuts, GiveEachSeatOfAResumeItsShare) {
  std::array<Index, 6> cells{};
  const Program program = [&](Job& job) {
    Stencil<2> stencil(job, "shared", {60, 60}, 1, {.exchange_every = 1});
    stencil.field<Word>();
    stencil.advance(4, [](const Slice<2>&) {});
    for (const Step& step : job.once()) cells.at(job.rank()) = stencil.own(step).box().size();
  };
  Hub before("2x3");
  before.save_every = {{kJobLevel, 1}};
  before.seat_starts = {Rank{0}, Rank{2}, Rank{3}};
  ASSERT_EQ(before.run(program), "");
  Hub after("2x3");
  after.first_seat_starts = before.seat_starts;
  after.seat_starts = {Rank{0}, Rank{1}, Rank{3}, Rank{5}};
  for (const Hub::Worker& worker : before.workers) after.origins.push_back(worker.saves[0].state);
  ASSERT_EQ(after.run(program), "");
  EXPECT_EQ(cells, (std::array<Index, 6>{900, 900, 0, 900, 0, 900}));
}

TEST(Cuts, TakeABoxFarAwayWithoutTheGroundBetween) {
  constexpr Index kSide = 1024;
  std::atomic<Index> loaded = 0;
  const Program program = [&](Job& job) {
    Stencil<2> stencil(job, "far", {kSide, kSide}, 1, {.exchange_every = 2});
    const auto values = stencil.field<Word>();
    stencil.constant<Word>([&](const Box<2>& box, const auto&) { loaded += box.size(); });
    for (const Step& step : job.once()) {
      stencil.own(step).set(values, [](Index y, Index x) { return y >= 768 && x >= 768; });
    }
    const auto rests = [&](const Slice<2>& slice) {
      return slice.read(values)(slice.box().begin[0], slice.box().begin[1]) == 0;
    };
    stencil.advance(0, {.kernel = [](const Slice<2>&) {}, .rests = rests});
  };
  ASSERT_EQ(Hub("8x4").run(program), "");
  EXPECT_GT(loaded, kSide * kSide * 3 / 2);
  EXPECT_LT(loaded, kSide * kSide * 5 / 2);
}

}  // namespace
}  // namespace polder::testing
