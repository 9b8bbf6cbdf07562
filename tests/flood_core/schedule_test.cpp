// Periods that are reviewed inside an advance, among retakes, news, frames, crashes and resumes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "../flood_files/scratch_folder.hpp"
#include "../worker/hub.hpp"
#include "core/clock.hpp"
#include "core/digest.hpp"
#include "core/first_evidence.hpp"
#include "core/reference.hpp"
#include "core/serial.hpp"
#include "kept_forecast.hpp"
#include "problems.hpp"
#include "zarr/files.hpp"

namespace flood {
namespace {

using polder::testing::Hub;

// Nobody can make its folder, so frames are held. A chunk's bytes are its values.
FrameStore store_in_memory() {
  return {"/proc/self/out/frames.zarr", [](auto&&...) { return polder::zarr::Mosaic::Files(); },
          [](auto values) {
            return std::string(reinterpret_cast<const char*>(values.data()), values.size_bytes());
          },
          [](auto bytes, auto values) { std::memcpy(values.data(), bytes.data(), bytes.size()); }};
}

// By the plain loop, for a grid of one chunk and a run with no news.
std::map<std::string, std::string> frames_of(const Problem& problem) {
  if (problem.frame_every == 0) return {};
  const Window grid = problem.grid();
  Reference model(problem);
  std::map<std::string, std::string> frames;
  const auto add_frame = [&] {
    std::vector<float> depths;
    for_each_cell(grid, [&](Index row, Index column) {
      const bool is_wall = *model.ground().bed.at(row, column) >= kWall;
      depths.push_back(is_wall ? kNoData : *model.water().depth.at(row, column));
    });
    frames.emplace(fmt::format("{}/{}.0.0", kFrameLayer, frames.size()),
                   store_in_memory().pack(depths));
  };
  add_frame();
  const WaterBuffer kept(grid);
  const auto levels = [&] { return Levels(model.ground().bed, model.water().depth, grid); };
  Clock clock =
      Clock::from(problem, first_evidence(problem, model.water().depth.part(grid)), {}, levels());
  while (!clock.finished(problem)) {
    copy(model.water(), kept.water(), grid);
    const auto standing = frames;
    Evidence found;
    do {
      const Tick tick = clock.next(problem);
      found.survey = found.survey | model.step(tick).found;
      if (ends_frame(problem, tick)) add_frame();
    } while (!clock.ends_period(problem));
    found.depths.add(model.water().depth, grid, problem.dry_depth);
    if (problem.time_step || clock.review(problem, found.survey, found.depths, levels())) continue;
    copy(kept.water(), model.water(), grid);
    frames = standing;
  }
  return frames;
}

class Schedule : public ScratchFolder, public testing::WithParamInterface<int> {
 protected:
  static bool shares_folder() { return GetParam() >= 12; }

  // Nothing else may be left there.
  std::map<std::string, std::string> frames_on_disk(const Problem& problem) const {
    std::map<std::string, std::string> frames;
    for (const auto& file : std::filesystem::directory_iterator(folder_ / "frames" / kFrameLayer)) {
      const std::string name = file.path().filename();
      if (name.starts_with(".progress")) continue;
      frames[fmt::format("{}/{}", kFrameLayer, name)] =
          polder::zarr::decompress("blosc", polder::zarr::read_file(file).value_or(""),
                                   sizeof(float) * problem.grid().size())
              .value_or("");
    }
    return frames;
  }

  Index draw(Index least, Index most) {
    return std::uniform_int_distribution(least, most)(random_);
  }
  auto pick(const auto& all) { return all[draw(0, std::ssize(all) - 1)]; }

  // Calm for some periods. A gush may then spoil one, and the rain may change.
  Problem draw_problem() {
    Problem problem = GetParam() % 2 == 0 ? bay_with_deeps() : bay([](Index, Index) { return 0; });
    problem.duration = static_cast<double>(draw(500, 1000));
    problem.gauge_every = static_cast<double>(draw(7, 90));
    const auto gush = static_cast<double>(draw(330, 480));
    if (GetParam() % 3 != 2)
      problem.inflows = {{{{44, 44, 46, 46}}, {{gush, gush + 1, gush + 9}, {0, 5000, 0}}}};
    if (GetParam() % 6 == 5) problem.time_step = 0.3;
    if (GetParam() >= 6) problem.frame_every = static_cast<double>(draw(8, 150));
    const auto news = static_cast<double>(problem.frame_every > 0 ? 2000 : draw(100, 1000));
    problem.rains = {{{0, 50, 50, 75}, Series::constant(1e-5)}};
    problem.rains[0].rate.feed = 1;
    problem.feeds = {
        {"duration", [end = problem.duration](double, double) { return Series::constant(end); }},
        {"rain", [=](double now, double) {
           return now < news ? Series::constant(1e-5) : Series{{0, news}, {1e-5, 1e-4}};
         }}};
    return problem;
  }

  std::unique_ptr<Hub> draw_seats(std::string_view shape) {
    auto hub = std::make_unique<Hub>(shape);
    std::erase_if(hub->seat_starts,
                  [&](polder::Rank rank) { return index(rank) > 0 && draw(0, 3) == 0; });
    return hub;
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(Schedule, GivesTheSerialResultsAndTables) {
  Problem problem = draw_problem();
  Kept expected = room_for(problem);
  KeptResults collector(problem, expected);
  const Summary serial = run_serial(problem, &collector);
  EXPECT_TRUE(problem.inflows.empty() || serial.steps_taken_back > 0);

  const auto frames = frames_of(problem);

  std::once_flag has_slept;
  problem.feeds[0].read = [&, read = problem.feeds[0].read](double now, double asked) {
    const auto until_tables_are_due = [] { std::this_thread::sleep_for(std::chrono::seconds(1)); };
    if (now > 0) std::call_once(has_slept, until_tables_are_due);
    return read(now, asked);
  };
  int later_tables = 0;
  const auto see = [&](const Tables& tables) {
    later_tables += tables.time > 0 ? 1 : 0;
    Kept so_far{expected.reports};
    so_far.reports.resize(tables.reports.size());
    EXPECT_TRUE(numbers_of({tables.reports}) == numbers_of(so_far)) << "at " << tables.time;
  };
  Kept kept;
  Kept so_far = room_for(problem);
  const std::optional<Index> every = draw(0, 1) == 0 ? std::optional(draw(5, 60)) : std::nullopt;
  const auto program = [&](polder::Job& job) {
    KeptBulletins bulletins(problem, so_far, see);
    Commission with_bulletins = commission(problem, every, kept);
    with_bulletins.bulletins = [&]() -> Bulletins& { return bulletins; };
    with_bulletins.frame_store = store_in_memory();
    if (shares_folder()) with_bulletins.frame_store.folder = folder_ / "frames";
    run_forecast(job, with_bulletins);
  };

  const char* shape = pick(std::array{"1", "3", "2x2", "3x2", "2x1x2"});
  std::unique_ptr<Hub> hub = draw_seats(shape);
  for (int run = 0; run < 2; ++run) {
    kept = room_for(problem);
    ASSERT_EQ(hub->run(program), "");
    ASSERT_FALSE(hub->lines.empty());
    EXPECT_EQ(hub->lines.back(), digest_line(serial.digest));
    EXPECT_TRUE(numbers_of(kept) == numbers_of(expected));
    EXPECT_TRUE((shares_folder() ? frames_on_disk(problem) : kept.frames) == frames);
    for (int crash = 0; crash < 3; ++crash) {
      const auto rank = static_cast<polder::Rank>(draw(0, std::ssize(hub->workers) - 1));
      EXPECT_EQ(hub->replay(rank, pick(hub->workers[index(rank)].saves), program), "");
    }
    const auto saves = std::ranges::count(hub->workers[0].saves, polder::kJobLevel,
                                          [](const auto& save) { return save.point.level; });
    std::unique_ptr<Hub> next = draw_seats(shape);
    next->resume_from(*hub, draw(0, saves * 2 / 3));
    hub = std::move(next);
  }
  EXPECT_GT(later_tables, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Schedule, testing::Range(0, 18));

// So that one advance can take them all.
TEST(Clock, KnowsAllStepsOfADeepSeaWithAGentleTideFromItsStart) {
  const Problem sea{.cell_size = 25, .duration = 5000, .gauge_every = 50};
  const std::vector<float> depths{24, 24, 24, 24, 24, 24, 24, 24, 24, 500};
  const Window cells{0, 0, 1, 10};
  Evidence found{survey_at_rest(500)};
  found.depths.add({depths.data(), cells}, cells, sea.dry_depth);
  Clock clock = Clock::from(sea, found, {});
  Clock planned = clock;
  const scheme::DeepWater deep = clock.deep_water(sea);
  ASSERT_GT(deep.short_steps, 0);

  EXPECT_LT(Clock(clock).next(sea).length, sea.cell_size / found.survey.speed);
  while (!clock.finished(sea)) {
    while (!clock.awaits_review()) ASSERT_EQ(clock.next(sea).end(), planned.next(sea).end());
    const auto current = static_cast<float>(0.3 * clock.time() / sea.duration);
    ASSERT_TRUE(
        clock.review(sea, {survey_at_rest(deep.common_depth).speed + current}, found.depths));
    EXPECT_TRUE(clock.goes_on_as(planned));
  }
  EXPECT_GT(sea.duration / static_cast<double>(clock.steps()), 0.95);
}

}  // namespace
}  // namespace flood
