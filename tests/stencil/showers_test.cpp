// Long runs in which the work drifts, so that the cuts must follow. Each advance has its own reach,
// costs and reviews. They are replayed, and resumed on other seats, against a plain loop.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <mutex>
#include <random>

#include "everywhere.hpp"
#include "polder/stencil.hpp"
#include "stencil/grid.hpp"

namespace polder::testing {
namespace {

using Word = std::uint32_t;  // its top byte is its life, which falls with each step and each hop
using Sum = std::uint64_t;

constexpr int kLifeShift = 24;
constexpr int kFirstSeedWithFarGround = 1000;

Sum hash_of(Index y, Index x, Sum value) {
  for (const Index index : {y, x}) value = (value ^ (value >> 29) ^ index) * 0x9e3779b97f4a7c15;
  return value ^ (value >> 32);
}

void each(const Box<2>& box, auto visit) {
  stencil::for_each_point(core::widen(box), [&](const Point3& at) { visit(at[1], at[2]); });
}

struct Shower {
  Box<2> start;
  Point<2> drift;  // in a step
  Index first = 0;
  Index end = 0;

  Box<2> at(Index step) const {
    if (step < first || step >= end) return {};
    const Point3 by{0, drift[0] * (step - first), drift[1] * (step - first)};
    return core::narrow<2>(shifted(core::widen(start), by));
  }
};

struct Stage {
  Index steps = 0;
  Index reach = 1;
  Index period = 0;
  bool is_ended_by_review = false;
  bool is_taken_twice = false;  // with a revert between
  std::vector<Index> reviews_at;
  bool undoes = false;
  std::optional<Index> dear_row;     // by the rules' cost, which is as often wrong as right
  std::optional<Box<2>> far_ground;  // only cells in reach of it read beyond 1

  bool has_far_ground_in(const Box<2>& box) const {
    return !far_ground || !intersection(core::widen(box), core::widen(*far_ground)).empty();
  }
  Index reach_at(Index y, Index x) const {
    return has_far_ground_in({{y - reach, x - reach}, {y + reach + 1, x + reach + 1}}) ? reach : 1;
  }
  bool has_review_after(Index step) const {
    const Index listed = reviews_at.empty() ? 0 : reviews_at.back();
    return period > 0 && (step == steps || std::ranges::count(reviews_at, step) > 0 ||
                          (step > listed && (step - listed) % period == 0));
  }
};

struct Weather {
  Box<2> grid;
  std::vector<Shower> showers;
  std::vector<Stage> stages;

  // Sets `box` through `write`.
  void step(const Box<2>& box, Index step, const Stage& stage, auto read, auto write) const {
    std::vector<Box<2>> raining;
    for (const Shower& shower : showers) raining.push_back(shower.at(step));
    each(box, [&](Index y, Index x) {
      const Index reach = stage.reach_at(y, x);
      Word greatest = 0;
      Word mixed = 0;
      for (const Index row : {y - reach, y, y + reach}) {
        for (const Index column : {x - reach, x, x + reach}) {
          const Word word = grid.contains({row, column}) ? read(row, column) : 0;
          greatest = std::max(greatest, word);
          mixed = mixed * 31 + word;
        }
      }
      Word life = std::max<Word>(greatest >> kLifeShift, 1) - 1;
      for (const Box<2>& rain : raining) life = rain.contains({y, x}) ? 3 : life;
      write(y, x, life == 0 ? 0 : life << kLifeShift | hash_of(y, x, mixed) >> 40);
    });
  }
};

std::string line_of(Sum cells, Sum counted) { return fmt::format("{:x} {:x}", cells, counted); }

std::string undivided(const Weather& weather) {
  const auto at = [&](Index y, Index x) { return y * weather.grid.end[1] + x; };
  std::vector<Word> now(weather.grid.size());
  std::vector<Word> next = now;
  std::vector<Word> totals = now;
  Sum counted = 0;
  Index step = 0;
  for (const Stage& stage : weather.stages) {
    for (const Index end = step + stage.steps; step < end; ++step) {
      weather.step(
          weather.grid, step, stage, [&](Index y, Index x) { return now[at(y, x)]; },
          [&](Index y, Index x, Word word) {
            totals[at(y, x)] += next[at(y, x)] = word;
            counted += word;
          });
      now.swap(next);
      if (!stage.has_review_after(step + 1 - (end - stage.steps))) continue;
      each(weather.grid,
           [&](Index y, Index x) { counted += hash_of(y, x, now[at(y, x)] + totals[at(y, x)]); });
    }
  }
  Sum cells = 0;
  each(weather.grid, [&](Index y, Index x) {
    cells += hash_of(y, x, Sum{now[at(y, x)]} << 32 | totals[at(y, x)]);
  });
  return line_of(cells, counted);
}

class Divided {
 public:
  Divided(Job& job, const Weather& weather, const StencilOptions& options)
      : job_(job), weather_(weather), grid_(job, "showers", weather.grid.end, 1, options) {}

  void run() {
    for (const Stage& stage : weather_.stages) {
      if (stage.is_taken_twice) take_in_vain(stage);
      take(stage);
      first_ += stage.steps;
    }
    for (const Step& step : job_.once()) {
      const Slice<2> own = grid_.own(step);
      Sum sum = 0;
      each(own.box(), [&](Index y, Index x) {
        sum += hash_of(y, x, Sum{own.read(words_)(y, x)} << 32 | own.update(totals_)(y, x));
      });
      step.sum(cells_, sum);
      step.sum(counted_, step.get(counted_here_));
    }
    if (job_.rank() == 0) job_.print(line_of(job_.get(cells_), job_.get(counted_)));
  }

 private:
  void take_in_vain(const Stage& stage) {
    for (const Step& step : job_.once()) {
      grid_.keep(step);
      step.set(kept_count_, step.get(counted_here_));
    }
    take(stage);
    for (const Step& step : job_.once()) {
      grid_.revert(step);
      step.set(counted_here_, step.get(kept_count_));
    }
  }

  void take(const Stage& stage) {
    Rules<2> rules{
        .kernel = [&](const Slice<2>& slice) { step(slice, stage); },
        .rests = [&](const Slice<2>& slice) { return rests(slice); },
        .prepare = [&](const Box<2>&, Index first, Index end) { return rain(first, end); },
        .settle_before = [&](const Step& step, Index end) { settle(step, end); },
        .reach = stage.reach,
        .period = stage.period};
    rules.reviews_at = stage.reviews_at;
    if (stage.undoes) {
      rules.undo = [&](Index first) {
        unsettled_.erase(unsettled_.lower_bound(first), unsettled_.end());
      };
    }
    if (stage.dear_row) {
      rules.cost = [&](const Slice<2>& slice) {
        return slice.box().begin[0] < stage.dear_row ? 9.0 : 1.0;
      };
    }
    if (stage.far_ground)
      rules.reads_far = [&](const Slice<2>& slice) { return stage.has_far_ground_in(slice.box()); };
    if (stage.period > 0) {
      rules.survey = [&](const Step& step, Index end) {
        if (end % 2 == 0) count_cells(step);
        step.max(latest_, end);
      };
      rules.review = [&](const Step& step, Index end) {
        if (end % 2 == 1) count_cells(step);
        return step.get(latest_) < stage.steps;
      };
    }
    EXPECT_EQ(grid_.advance(stage.steps * (stage.is_ended_by_review ? 3 : 1), rules), stage.steps);
    unsettled_.clear();
  }

  void count_cells(const Step& step) {
    const Slice<2> own = grid_.own(step);
    Sum sum = step.get(counted_here_);
    each(own.box(), [&](Index y, Index x) {
      sum += hash_of(y, x, own.read(words_)(y, x) + own.update(totals_)(y, x));
    });
    step.set(counted_here_, sum);
  }

  void step(const Slice<2>& slice, const Stage& stage) {
    const auto next = slice.write(words_);
    const auto totals = slice.update(totals_);
    Sum counted = 0;
    weather_.step(slice.box(), first_ + slice.step(), stage, slice.read(words_),
                  [&, owned = slice.owned()](Index y, Index x, Word word) {
                    next(y, x) = word;
                    if (!owned.contains({y, x})) return;
                    totals(y, x) += word;
                    counted += word;
                  });
    const std::scoped_lock lock(mutex_);
    unsettled_[slice.step()] += counted;
  }

  bool rests(const Slice<2>& slice) const {
    Word any = 0;
    each(slice.box(), [&, words = slice.read(words_)](Index y, Index x) { any |= words(y, x); });
    return any == 0;
  }

  std::vector<Box<2>> rain(Index first, Index end) const {
    std::vector<Box<2>> boxes;
    for (const Shower& shower : weather_.showers) {
      Box3 all;
      for (Index step = first; step < end; ++step)
        all = hull(all, core::widen(shower.at(first_ + step)));
      boxes.push_back(core::narrow<2>(intersection(all, core::widen(weather_.grid))));
    }
    return boxes;
  }

  void settle(const Step& step, Index end) {
    Sum sum = step.get(counted_here_);
    for (auto at = unsettled_.begin(); at != unsettled_.end() && at->first < end;
         at = unsettled_.erase(at))
      sum += at->second;
    step.set(counted_here_, sum);
  }

  Job& job_;
  const Weather& weather_;
  Stencil<2> grid_;
  Field<Word> words_ = grid_.field<Word>();
  Record<Word> totals_ = grid_.record<Word>();
  State<Sum> counted_here_ = job_.state<Sum>("counted here");
  State<Sum> kept_count_ = job_.state<Sum>("kept count");
  State<Sum> counted_ = job_.state<Sum>("counted");
  State<Sum> cells_ = job_.state<Sum>("cells");
  State<Index> latest_ = job_.state<Index>("latest");
  Index first_ = 0;                 // of the stage
  std::map<Index, Sum> unsettled_;  // by step
  std::mutex mutex_;
};

class Showers : public ::testing::TestWithParam<int> {
 protected:
  Index draw(Index least, Index most) {
    return least + static_cast<Index>(random_() % (most - least + 1));
  }
  std::size_t pick(const auto& among) { return draw(0, std::ssize(among) - 1); }

  Weather draw_weather() {
    Weather weather{{{}, {draw(60, 320), draw(60, 420)}}};
    Index steps = 0;
    for (Index count = draw(1, 4); count > 0; --count) {
      Stage stage{draw(1, 40), std::array{1, 1, 2, 3, 9}.at(draw(0, 4))};
      stage.is_taken_twice = draw(0, 3) == 0;
      if (draw(0, 2) > 0) {
        stage.period = draw(3, 15);
        stage.is_ended_by_review = draw(0, 1) == 0;
        if (stage.is_ended_by_review) stage.steps = stage.period * draw(1, 3);
        for (Index listed = draw(0, 3), end = 0; listed > 0; --listed)
          stage.reviews_at.push_back(end += draw(1, 6));
        if (stage.is_ended_by_review && !stage.reviews_at.empty())
          stage.steps += stage.reviews_at.back();
      }
      stage.undoes = draw(0, 3) > 0;
      if (draw(0, 1) == 0) stage.dear_row = draw(0, weather.grid.end[0]);
      if (GetParam() >= kFirstSeedWithFarGround) {
        stage.reach = draw(2, 6);
        const Point<2> corner{draw(0, weather.grid.end[0] - 1), draw(0, weather.grid.end[1] - 1)};
        stage.far_ground = {corner, {corner[0] + draw(1, 150), corner[1] + draw(1, 40)}};
      }
      steps += weather.stages.emplace_back(stage).steps;
    }
    for (Index count = draw(2, 5); count > 0; --count) {
      const Point<2> end = weather.grid.end;
      const Point<2> corner{draw(0, end[0] - 1), draw(0, end[1] - 1)};
      const Index first = count == 1 ? 0 : draw(0, steps);
      weather.showers.push_back(
          {{corner, {corner[0] + draw(1, end[0] / 2), corner[1] + draw(1, end[1] / 2)}},
           {draw(-2, 2), draw(-2, 2)},
           first,
           first + draw(5, steps + 5)});
    }
    return weather;
  }

  std::unique_ptr<Hub> draw_seats(std::string_view shape) {
    auto hub = std::make_unique<Hub>(shape);
    hub->save_every = {{kJobLevel, 1}};
    const Index size = std::array{1, 1, 1, 2, 3}.at(draw(0, 4));
    std::erase_if(hub->seat_starts,
                  [&](Rank rank) { return index(rank) % hub->shape.sizes.back() % size != 0; });
    return hub;
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(Showers, GiveThePlainLoopsBitsThroughReplaysAndResumes) {
  constexpr std::array kShapes{"3", "2x3", "4x3", "5x4", "11x6", "23x3"};  // two have many planners
  const Weather weather = draw_weather();
  const std::vector expected{undivided(weather)};
  std::unique_ptr<Hub> hub = draw_seats(kShapes.at(pick(kShapes)));
  StencilOptions options{.cell_time = std::chrono::milliseconds(draw(5, 200)) * 1.0 *
                                      std::ssize(hub->seat_starts) / weather.grid.size(),
                         .access = draw(0, 2) == 0 ? Access::kOpen : Access::kClosed};
  if (draw(0, 4) == 0) options.exchange_every = draw(1, 12);
  const Program program = [&](Job& job) { Divided(job, weather, options).run(); };

  std::optional<Position> end;
  for (int run = 0; run < 3; ++run) {
    SCOPED_TRACE(run);
    ASSERT_EQ(hub->run(program), "");
    ASSERT_EQ(hub->lines, expected);
    const std::vector<from_worker::Saved>& saves = hub->workers.front().saves;
    EXPECT_EQ(saves.back().position, end.value_or(saves.back().position));
    end = saves.back().position;
    for (int crash = 0; crash < 3; ++crash) {
      const Rank rank = hub->seat_starts[pick(hub->seat_starts)];
      EXPECT_EQ(hub->replay(rank, hub->workers[index(rank)].saves[pick(saves)], program), "");
    }
    if (saves.size() < 2) break;
    std::unique_ptr<Hub> next = draw_seats(hub->shape.text());
    next->resume_from(*hub, draw(0, run == 0 ? std::ssize(saves) - 2 : saves.size() > 2));
    hub = std::move(next);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Showers, ::testing::Range(0, 24));
INSTANTIATE_TEST_SUITE_P(WithFarGround, Showers,
                         ::testing::Range(kFirstSeedWithFarGround, kFirstSeedWithFarGround + 8));

}  // namespace
}  // namespace polder::testing
