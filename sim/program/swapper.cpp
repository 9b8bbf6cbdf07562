#include "program/swapper.hpp"

#include <fmt/core.h>

#include "model/operations.hpp"
#include "polder/polder.hpp"
#include "random.hpp"

namespace polder::sim {
namespace {

// These are far shorter than a random program's, which has inner loops.
constexpr std::uint64_t kSwapsForASuperstep = 4;
// Each part ends with a collective, in which the pod meets.
constexpr Index kParts = 2;

struct Rim {
  Bits known = 0;  // its receiver can work it out
  Bits observed = 0;
};

std::string line_of(Index swap) { return fmt::format("swap {}", swap); }

class Swapper {
 public:
  Swapper(Job& job, const Script& script, const std::function<Bits()>& look)
      : job_(job), script_(script), look_(look) {
    std::set<int> around{(job.rank() + 1) % job.ranks(),
                         (job.rank() + job.ranks() - 1) % job.ranks()};
    around.erase(job.rank());
    neighbours_.assign(around.begin(), around.end());
  }

  void run() const {
    const auto count = static_cast<Index>(script_.job_supersteps) / kParts;
    for (Index part = 0; part < kParts; ++part) {
      run_loop(0, count, [&](core::Iteration at) { swap(at, part * count + at.number); });
      for (const Step& step : job_.once()) step.sum(total_, step.get(balance_));
      if (job_.get(total_) != 0) worker_.fail("a rank was sent a value that nobody has observed");
    }
  }

 private:
  void run_loop(int level, Index count, const std::function<void(core::Iteration)>& body) const {
    for (core::Iteration at = worker_.open_loop(level, count, {__FILE__, __LINE__});
         at.step != core::StepId{}; at = worker_.end_superstep(at.step, core::Ending::kNext))
      body(at);
  }

  void swap(core::Iteration at, Index number) const {
    if (const auto pod_level = static_cast<int>(index(script_.shape.pod_level())); pod_level > 0) {
      run_loop(pod_level, 1, [&](core::Iteration inner) {
        worker_.begin_swap(inner.step, {}, {});
        worker_.end_swap(inner.step);
      });
    }
    const Step step(worker_, at);
    const bool observes = script_.features.observes && (number + job_.rank()) % 3 == 0;
    const Rim rim{mix(number, job_.rank()), observes ? step.observe(look_) >> 32 : 0};
    std::vector<core::Packet> packets;
    for (const int rank : neighbours_) packets.push_back({rank, {core::bytes_of(rim)}});
    if (job_.rank() == 0) step.print(line_of(number));
    worker_.begin_swap(at.step, packets, neighbours_);

    std::int64_t balance = step.get(balance_);
    for (const core::Packet& packet : worker_.end_swap(at.step)) {
      const auto theirs = load_unaligned<Rim>(packet.parts.at(0).data());
      if (theirs.known != mix(number, packet.rank)) worker_.fail("a packet is wrong");
      balance += static_cast<std::int64_t>(theirs.observed - rim.observed);
    }
    step.set(balance_, balance);
  }

  Job& job_;
  core::Worker& worker_ = job_.untyped();
  const Script& script_;
  const std::function<Bits()>& look_;
  std::vector<int> neighbours_;
  State<std::int64_t> balance_ = job_.state<std::int64_t>("balance");  // received, less sent
  State<std::int64_t> total_ = job_.state<std::int64_t>("total");
};

}  // namespace

Script script_of_swaps(const Shape& shape, std::uint64_t job_supersteps, Features features) {
  Script script{.shape = shape, .features = std::move(features)};
  script.job_supersteps = kSwapsForASuperstep * job_supersteps;
  for (Index swap = 0; std::cmp_less(swap, script.job_supersteps); ++swap)
    script.lines.push_back(line_of(swap));
  return script;
}

void play_swaps(Port& port, const Script& script, const std::function<Bits()>& look) {
  if (!run(port, [&](Job& job) { Swapper(job, script, look).run(); }))
    throw std::runtime_error("the program failed");
}

}  // namespace polder::sim
