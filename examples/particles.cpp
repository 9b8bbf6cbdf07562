// Particles swing through a square under a spring force. Each lives with the worker that owns its
// cell, and is sent on when it leaves, so a worker's state grows and shrinks. They bunch up, so
// now and then the cells are dealt out again, by where particles have been counted.
// Usage: example-particles [COUNT [STEPS]]
#include <fmt/core.h>

#include <numeric>
#include <polder/polder.hpp>

using polder::Index;

struct Particle {
  double y, x, speed_y, speed_x;
};

constexpr Index kCells = 64;  // along each side
constexpr double kCentre = kCells / 2.0;

Particle launch(Index number) {
  const auto spread = [&](Index period) { return static_cast<double>(number % period) / period; };
  return {8 + 48 * spread(101), 8 + 48 * spread(103), spread(107) - 0.5, spread(109) - 0.5};
}

Particle move(Particle particle) {
  particle.speed_y += (kCentre - particle.y) / 256;
  particle.speed_x += (kCentre - particle.x) / 128;
  particle.y += particle.speed_y;
  particle.x += particle.speed_x;
  return particle;
}

Index cell_of(const Particle& particle) {
  return static_cast<Index>(particle.y) * kCells + static_cast<Index>(particle.x);
}

// Gives each worker a run of cells with about the same count.
polder::Layout<1> balanced(std::vector<Index> counts, int workers) {
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  polder::Layout<1> layout{{0, kCells * kCells}};
  for (int worker = 1; worker < workers; ++worker) {
    const auto cut = std::ranges::upper_bound(counts, counts.back() * worker / workers);
    layout.cuts[0].push_back(cut - counts.begin());
  }
  return layout;
}

int main(int argc, char** argv) {
  const Index count = argc > 1 ? std::stoll(argv[1]) : 100'000;
  const Index steps = argc > 2 ? std::stoll(argv[2]) : 1000;

  polder::Job job;
  const auto census = job.array<Index>("census", {kCells * kCells});  // row by row
  const auto residents = job.list<Particle>("residents");
  const auto arrivals = job.mailbox<Particle>("arrivals");
  const auto inertia = job.state<double>("inertia");
  const auto home = [&](const Particle& particle) { return job.owner(census, cell_of(particle)); };

  for (auto& step : job.once()) {
    for (Index number = job.rank(); number < count; number += job.ranks()) {
      step.send(arrivals, home(launch(number)), launch(number));
    }
  }

  for (auto& step : job.supersteps(steps)) {
    std::vector<Particle> particles = step.get(residents);
    for (const auto& [from, particle] : step.receive(arrivals)) particles.push_back(particle);

    std::vector<Particle> staying;
    std::vector<double> moments;
    for (Particle particle : particles) {
      particle = move(particle);
      if (step.number() % 100 == 0) step.add(census, cell_of(particle), 1);
      moments.push_back(particle.y * particle.y + particle.x * particle.x);
      if (home(particle) == job.rank()) {
        staying.push_back(particle);
      } else {
        step.send(arrivals, home(particle), particle);
      }
    }
    step.set(residents, staying);

    if ((step.number() + 1) % 100 == 0) {
      const std::vector<Index> counts = step.get_box(census, job.bounds(census));
      step.relayout(census, balanced(counts, job.ranks()));  // the next step sends particles on
      step.sum(inertia, moments);
      step.wait();
      const Index counted = std::reduce(counts.begin(), counts.end());
      if (job.rank() == 0) {
        step.print(fmt::format("inertia {} counted {}", step.get(inertia), counted));
      }
    }
  }
}
