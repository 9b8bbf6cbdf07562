// Heat on a square of floats, as a stencil or as an array, with scattered reads and adds.
// Usage: bench-heat [closed-]stencil|[closed-|on-demand-]array SIZE STEPS EVERY POINTS
// Each worker reads and adds at POINTS cells after each EVERY steps. A closed array fetches them.
// With EVERY 1 an array needs only one superstep for both, and reads the cells from before the
// step.
#include <bit>
#include <chrono>
#include <cstdio>
#include <polder/polder.hpp>
#include <polder/stencil.hpp>
#include <random>

namespace {

using polder::Index;
using Heat = polder::Array<float, 2>;

struct Plan {
  polder::Access access;
  Index size, steps, every, points;
};

float rule(float own, float above, float below, float left, float right) {
  return 0.5F * own + 0.125F * ((above + below) + (left + right));
}

float initial(Index y, Index x) { return static_cast<float>(1 + (y / 24 + x / 40) % 5); }

// Each worker has columns of its own, so that no two add to one cell.
std::vector<polder::Point<2>> points_of(const polder::Step& step, const Plan& plan, Index turn) {
  std::minstd_rand random(1 + turn * step.ranks() + step.rank());
  std::vector<polder::Point<2>> points(plan.points);
  for (auto& point : points)
    point = {random() % plan.size,
             random() % (plan.size / step.ranks()) * step.ranks() + step.rank()};
  return points;
}

void couple(const polder::Step& step, Heat heat, const Plan& plan) {
  const auto points = points_of(step, plan, step.number());
  if (!points.empty()) step.add(heat, points, step.gather(heat, points));
}

void time(polder::Job& job, const Plan& plan, auto turn) {
  const auto start = std::chrono::steady_clock::now();
  for (auto& step : job.supersteps(plan.steps / plan.every)) turn(step);
  const std::chrono::duration<double, std::milli> took = std::chrono::steady_clock::now() - start;
  if (job.rank() == 0)
    std::fprintf(stderr, "%.2f ms a step\n", took.count() / static_cast<double>(plan.steps));
}

void print_digest(polder::Job& job, Heat heat) {
  const auto digest = job.state<std::uint64_t>("digest");
  for (auto& step : job.once()) {
    const polder::Box<2> tile = step.tile(heat);
    const auto cells = step.read(heat);
    std::uint64_t sum = 0;
    for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
      for (Index x = tile.begin[1]; x < tile.end[1]; ++x)
        sum += std::uint64_t{std::bit_cast<std::uint32_t>(cells(y, x))} * (y << 21 | x << 1 | 1);
    }
    step.sum(digest, sum);
  }
  if (job.rank() == 0) job.print("digest " + std::to_string(job.get(digest)));
}

void as_stencil(polder::Job& job, const Plan& plan) {
  polder::Stencil<2> grid(job, "grid", {plan.size, plan.size}, 1, {.access = plan.access});
  const auto heat = grid.field<float>("heat");
  for (auto& step : job.once()) grid.own(step).set(heat, initial);
  time(job, plan, [&](const polder::Step& step) {
    grid.advance(plan.every, [&](const polder::Slice<2>& slice) {
      slice.set(heat, [now = slice.read(heat)](Index y, Index x) {
        return rule(now(y, x), now(y - 1, x), now(y + 1, x), now(y, x - 1), now(y, x + 1));
      });
    });
    couple(step, heat, plan);
  });
  if (plan.access == polder::Access::kOpen) print_digest(job, heat);
}

void take_step(const polder::Step& step, Heat heat) {
  const polder::Box<2> tile = step.tile(heat);
  const auto now = step.read(heat);
  const auto next = step.overwrite(heat);
  for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
    const std::array rows{now.row(y - 1), now.row(y), now.row(y + 1)};
    float* const out = next.row(y);
    for (Index x = 0; x < tile.extent(1); ++x)
      out[x] = rule(rows[1][x], rows[0][x], rows[2][x], rows[1][x - 1], rows[1][x + 1]);
  }
}

void as_array(polder::Job& job, const Plan& plan) {
  const auto heat =
      job.array<float>("heat", {plan.size, plan.size}, {polder::halo(1), plan.access});
  const auto fetched = job.list<float>("fetched");
  for (auto& step : job.once()) {
    const polder::Box<2> tile = step.tile(heat);
    const auto cells = step.update(heat);
    for (Index y = tile.begin[0]; y < tile.end[0]; ++y) {
      for (Index x = tile.begin[1]; x < tile.end[1]; ++x) cells(y, x) = initial(y, x);
    }
  }
  time(job, plan, [&](const polder::Step& step) {
    if (plan.every == 1) {
      take_step(step, heat);
    } else {
      for (auto& inner : job.supersteps(plan.every)) take_step(inner, heat);
    }
    if (plan.access != polder::Access::kClosed) return couple(step, heat, plan);
    if (plan.points > 0) step.fetch(fetched, heat, points_of(step, plan, step.number()));
  });
  print_digest(job, heat);
}

}  // namespace

int main(int argc, char** argv) {
  polder::Job job;
  if (argc != 6)
    job.fail(
        "usage: bench-heat [closed-]stencil|[closed-|on-demand-]array SIZE STEPS EVERY POINTS");
  const std::string_view form = argv[1];
  using enum polder::Access;
  const polder::Access open = form.starts_with("on-demand") ? kOpenOnDemand : kOpen;
  const Plan plan{form.starts_with("closed") ? kClosed : open, std::stoll(argv[2]),
                  std::stoll(argv[3]), std::stoll(argv[4]), std::stoll(argv[5])};
  form.ends_with("stencil") ? as_stencil(job, plan) : as_array(job, plan);
}
