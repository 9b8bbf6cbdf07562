#include "scale/barrier_shapes.hpp"

#include <fmt/core.h>

#include "check/violation.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Level kPodLevel{1};
constexpr std::size_t kRounds = 500;
constexpr Duration kSlowestHop = 1200us;  // the network draws from a quarter of it upwards

void pass_empty_rounds(Port& port, const std::function<void()>& on_first_rank_passing) {
  const Rank rank = std::get<to_worker::Start>(port.receive()).rank;
  Position position{std::vector<Progress>(2)};
  Progress& progress = position[kPodLevel];
  while (true) {
    progress.sent = progress.sent + 1;
    port.send(from_worker::Send{.level = kPodLevel, .position = position});
    port.receive();
    progress = {progress.sent, progress.sent, progress.superstep + 1};
    if (rank == Rank{0}) on_first_rank_passing();
  }
}

}  // namespace

BarrierTimes time_barrier(std::size_t machines, BarrierShape shape, Duration message_cpu,
                          std::size_t rounds, std::uint64_t seed) {
  std::vector<Duration> lengths;
  std::optional<Time> last;
  World world(seed,
              {.shape = {{1, static_cast<std::uint32_t>(machines)}},
               .machines = machines,
               .protect = false,
               .barrier = shape},
              {.step_lane = kSlowestHop, .round = 0s, .message_cpu = message_cpu}, [&](Port& port) {
                pass_empty_rounds(port, [&] {
                  if (last) lengths.push_back(world.clock.now() - *last);
                  last = world.clock.now();
                });
              });
  world.begin_run();
  for (std::size_t host = 0; host < machines; ++host) {
    world.boot(world.add_host(fmt::format("d{}", host)), host < kDomains, false);
  }
  while (lengths.size() < rounds) require(world.clock.step(), "the pod ended");
  std::ranges::sort(lengths);
  return {lengths[rounds / 2], lengths[rounds * 99 / 100]};
}

void print_barrier_shapes(Duration message_cpu, std::uint64_t seed) {
  constexpr std::array<BarrierShape, 9> kShapes{
      {{1, 64}, {1, 8}, {1, 2}, {4, 16}, {8, 7}, {16, 16}, {16, 3}, {32, 1}, {64, 1}}};
  fmt::print("An empty round in microseconds, as median / 99th percentile:\n");
  fmt::print("top  fan-out      4 machines     16 machines     64 machines\n");
  for (const BarrierShape shape : kShapes) {
    fmt::print("{:>3}{:>9}", shape.top_seats, shape.fan_out);
    for (const std::size_t machines : {4, 16, 64}) {
      const BarrierTimes times = time_barrier(machines, shape, message_cpu, kRounds, seed);
      fmt::print("{:>16}", fmt::format("{} / {}", times.median / 1us, times.high / 1us));
    }
    fmt::print("\n");
  }
}

}  // namespace polder::sim
