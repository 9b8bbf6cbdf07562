// Particles drift down the slope of a field that a stencil smooths, and each feeds its own cell.
// They read and write the field by global index, wherever the stencil has put its cells.
// Usage: example-drifters [SIZE [MOVES]]
#include <fmt/core.h>

#include <polder/polder.hpp>
#include <polder/stencil.hpp>

using polder::Index;
using Place = polder::Point<2>;

constexpr Index kParticles = 1000;

int main(int argc, char** argv) {
  const Index size = argc > 1 ? std::stoll(argv[1]) : 512;
  const Index moves = argc > 2 ? std::stoll(argv[2]) : 200;

  polder::Job job;
  polder::Stencil<2> pond(job, "pond", {size, size}, 1);
  const auto level = pond.field<int>("level");  // whole numbers, so the order of adds cannot matter
  const auto particles = job.list<Place>("particles");
  const auto rows = job.state<Index>("sum of rows");

  for (auto& step : job.once()) {
    for (Index number = job.rank(); number < kParticles; number += job.ranks()) {
      step.append(particles, Place{number * 37 % size, number * number % size});
    }
  }

  for (auto& step : job.supersteps(moves)) {
    pond.advance(10, [&](const polder::Slice<2>& slice) {
      slice.set(level, [now = slice.read(level)](Index y, Index x) {
        return (4 * now(y, x) + now(y - 1, x) + now(y + 1, x) + now(y, x - 1) + now(y, x + 1)) / 8;
      });
    });
    std::vector<Place> ways;  // two for each particle
    for (const Place& at : step.get(particles)) {
      ways.insert(ways.end(), {{(at[0] + 1) % size, at[1]}, {at[0], (at[1] + 1) % size}});
    }
    const std::vector<int> levels = step.gather(level, ways);
    std::vector<Place> next;
    for (std::size_t way = 0; way < ways.size(); way += 2) {
      next.push_back(ways[levels[way] < levels[way + 1] ? way : way + 1]);
      step.sum(rows, next.back()[0]);
    }
    step.sum(rows, 0);  // a worker may have no particles
    step.set(particles, next);
    step.add(level, next, std::vector(next.size(), 10'000));
    step.wait();
    if (job.rank() == 0 && (step.number() + 1) % 10 == 0)
      step.print(fmt::format("sum of rows {}", step.get(rows)));
  }
}
