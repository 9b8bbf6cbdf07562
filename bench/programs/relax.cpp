// A model of the user's own, on one default array, written as the manual teaches.
#include "common/relax.hpp"

#include <CLI/CLI.hpp>

#include "common/hash.hpp"
#include "common/timing.hpp"
#include "programs/program.hpp"

namespace bench::relax {
namespace {

void run(polder::Job& job, const Plan& plan) {
  const polder::Box<2> bounds{{0, 0}, {plan.rows * job.ranks(), plan.columns}};
  const auto water =
      job.array<double>("water", polder::Layout<2>::strips(bounds, job.ranks()), {polder::halo(1)});
  const auto total = job.state<std::uint64_t>("total");
  const Index top = plan.rows * job.rank();
  const auto row_of = [&](const auto& view, Index y) {
    return std::span(view.row(y), plan.columns);
  };
  std::vector<polder::Point<2>> hot;
  for (int cell = 0; cell < kHotCells; ++cell)
    hot.emplace_back(plan.hot_row(cell, job.ranks()), plan.hot_column(cell));

  for (auto& step : job.once()) {
    const auto view = step.overwrite(water);
    for (Index y = top; y < top + plan.rows; ++y) fill_row(row_of(view, y), y);
  }
  Laps laps;
  for (auto& epoch : job.supersteps(plan.epochs())) {
    for (auto& step : epoch.pod().supersteps(plan.steps_in(epoch.number()))) {
      const Index number = epoch.number() * plan.exchange_every + step.number();
      const double forcing = forcing_of(step.gather(water, hot));
      const Index from = top + plan.band_start(number);
      const polder::Box<2> band{{from, 0}, {from + plan.band_rows(), plan.columns}};
      const auto old = step.read(water);
      const auto next = step.overwrite(water, band);
      for (Index y = from; y < band.end[0]; ++y)
        relax_row(old.row(y - 1), old.row(y), old.row(y + 1), row_of(next, y), forcing);
      for (int cell = 0; cell < kHotCells; ++cell)
        step.add(water, hot[cell], inflow(job.rank(), cell, number));
      laps.lap();
    }
  }
  if (job.rank() == 0) laps.print("superstep");

  print_digest(job, total, [&](const polder::Step& step) {
    std::uint64_t sum = 0;
    const auto view = step.read(water);
    for (Index y = top; y < top + plan.rows; ++y) sum += digest(row_of(view, y), y * plan.columns);
    return sum;
  });
}

}  // namespace
}  // namespace bench::relax

int main(int argc, char** argv) {
  CLI::App app("Relaxes one default array, with a few hot cells");
  bench::relax::Plan plan;
  plan.declare(app);
  return bench::run_polder(app, argc, argv,
                           [&](polder::Job& job) { bench::relax::run(job, plan); });
}
