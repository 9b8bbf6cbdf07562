// A stencil whose kernel only sleeps, for as long as a core of uneven and changing speed would
// take. So a few real cores can play many machines, and show how much of their time the library
// wastes. Its figures are no forecast's speed. Give each machine one worker.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <polder/polder.hpp>
#include <polder/stencil.hpp>
#include <random>
#include <thread>

namespace {

using polder::Index;
using Seconds = std::chrono::duration<double>;

struct Options {
  Index cells = 5300;
  Index steps = 5000;
  double fastest_ns = 3;  // for a cell. Machines are spread evenly between these two
  double slowest_ns = 5.3;
  double slowdown = 1.7;  // for half of the time, as when a core's other thread is busy
  double spell_s = 2;     // the mean time between changes
  double pauses = 1.14;   // in a second, among all machines
  std::uint64_t seed = 1;
  std::optional<Index> exchange_every;
  std::optional<Index> period;
  bool reviews = false;
};

// One core's cells a second, by slot of time. The same seed gives the same core.
class Core {
 public:
  Core(const Options& options, int rank, int machines) {
    constexpr std::size_t kSlotsInPause = 20;
    std::mt19937_64 random(options.seed << 20 | rank);
    const auto happens = [&](double rate) {
      return std::bernoulli_distribution(rate * kSlot.count())(random);
    };
    const double ns =
        std::uniform_real_distribution(options.fastest_ns, options.slowest_ns)(random);
    for (bool is_slow = random() % 2 == 0; speeds_.size() < kSlots;) {
      is_slow = is_slow != happens(1 / options.spell_s);
      speeds_.push_back(1e9 / ns / (is_slow ? options.slowdown : 1));
      if (happens(options.pauses / machines)) speeds_.resize(speeds_.size() + kSlotsInPause);
    }
  }

  Seconds now() const { return std::chrono::steady_clock::now() - start_; }

  // Short sleeps are put off, and one that took too long is made up for.
  void step(Index cells) {
    constexpr Seconds kShortestSleep{0.001};
    const Seconds began = now();
    Seconds end = began + owed_;
    for (auto left = static_cast<double>(cells); left > 0;) {
      const double speed = speed_at(end);
      end += left < speed * kSlot.count() ? Seconds(left / speed) : kSlot;
      left -= speed * kSlot.count();
    }
    if (end - began > kShortestSleep) std::this_thread::sleep_for(end - began);
    owed_ = end - now();
  }

  // If it had never waited.
  double cells_so_far() const {
    double cells = 0;
    for (Seconds time = now(); time > Seconds{}; time -= kSlot)
      cells += speed_at(time) * kSlot.count();
    return cells;
  }

 private:
  static constexpr Seconds kSlot{0.01};
  static constexpr std::size_t kSlots = 30'000;

  double speed_at(Seconds time) const {
    return speeds_[static_cast<std::size_t>(std::abs(time / kSlot)) % kSlots];
  }

  std::vector<double> speeds_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  Seconds owed_{};
};

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("Plays machines of uneven speeds that step a stencil.");
  app.option_defaults()->always_capture_default();
  app.add_option("--cells", options.cells, "along each side");
  app.add_option("--steps", options.steps);
  app.add_option("--fastest", options.fastest_ns, "ns for a cell on the fastest machine");
  app.add_option("--slowest", options.slowest_ns, "the same on the slowest");
  app.add_option("--slowdown", options.slowdown, "of each machine, for half of the time");
  app.add_option("--spell", options.spell_s, "mean seconds between its changes");
  app.add_option("--pauses", options.pauses, "of 200 ms, in a second among all machines");
  app.add_option("--seed", options.seed);
  app.add_option("--exchange-every", options.exchange_every);
  app.add_option("--period", options.period, "steps between barriers of the whole job")
      ->check(CLI::PositiveNumber);
  app.add_flag("--reviews", options.reviews, "take those as reviews inside one advance");
  CLI11_PARSE(app, argc, argv);

  polder::Job job;
  polder::Stencil<2> grid(
      job, "uneven", {options.cells, options.cells}, 1,
      {.cell_time = std::chrono::duration<double, std::nano>(options.slowest_ns),
       .exchange_every = options.exchange_every});
  grid.field<std::uint8_t>();
  const auto possible = job.state<double>("possible");
  for (const polder::Step& step : job.once()) step.sum(possible, 0.0);  // so all start together

  Core core(options, job.rank(), job.ranks());
  const Index period = options.period.value_or(options.steps);
  polder::Rules<2> rules{[&](const polder::Slice<2>& slice) { core.step(slice.box().size()); }};
  if (options.reviews) {
    rules.period = period;
    rules.survey = [&](const polder::Step& step, Index) { step.sum(possible, 0.0); };
    rules.review = [](const polder::Step&, Index) { return true; };
  }
  const Index together = options.reviews ? options.steps : period;
  for (const polder::Step& outer : job.supersteps((options.steps + together - 1) / together)) {
    grid.advance(std::min(together, options.steps - outer.number() * together), rules);
  }
  const Seconds took = core.now();
  for (const polder::Step& step : job.once()) step.sum(possible, core.cells_so_far());
  const auto cells = static_cast<double>(options.cells * options.cells * options.steps);
  const double share = 100 * cells / job.get(possible);
  if (job.rank() == 0)
    job.print(fmt::format("{:.2f} s, {:.1f}% of the played cores", took.count(), share));
}
