// What a stencil asks of the runtime, with a sleep as the work: supersteps of the job in which each
// machine swaps noise with its four neighbours, and one worker a machine with state that changes
// wholly between saves. It lets one host stand for a fleet when saves and recovery are timed.
#include <CLI/CLI.hpp>
#include <cmath>
#include <thread>

#include "common/hash.hpp"
#include "programs/program.hpp"

namespace bench {
namespace {

namespace core = polder::core;
using polder::Index;

struct Options {
  Index steps = 400;
  int milliseconds = 150;
  std::size_t state_kibibytes = 20 * 1024;
  std::size_t packet_kibibytes = 256;
};

core::Bytes fill(std::vector<std::uint64_t>& words, std::size_t kibibytes, std::uint64_t seed) {
  words.resize(kibibytes * 1024 / sizeof seed);
  for (std::uint64_t& word : words) word = mix(++seed);
  return std::as_bytes(std::span(words));
}

// All of its bytes follow from the first word.
class Noise : public core::Keepsake {
 public:
  explicit Noise(std::size_t kibibytes) : kibibytes_(kibibytes) {}

  std::vector<core::Bytes> save() override {
    return {core::bytes_of(seed), fill(words_, kibibytes_, seed)};
  }
  void load(core::Bytes saved) override { std::memcpy(&seed, saved.data(), sizeof seed); }

  std::uint64_t seed = 0;

 private:
  std::size_t kibibytes_;
  std::vector<std::uint64_t> words_;
};

// Machines lie on a square that wraps around.
std::vector<int> neighbours_of(int rank, const std::vector<int>& seats) {
  const auto own = std::ranges::find(seats, rank);
  if (own == seats.end()) return {};
  const auto count = std::ssize(seats);
  const auto across = static_cast<Index>(std::sqrt(count));
  std::set<int> neighbours;
  for (const Index offset : {Index{1}, count - 1, across, count - across}) {
    neighbours.insert(seats[(own - seats.begin() + offset) % count]);
  }
  neighbours.erase(rank);
  return {neighbours.begin(), neighbours.end()};
}

void run(polder::Job& job, const Options& options) {
  core::Worker& worker = job.untyped();
  const std::vector<int> sources = neighbours_of(job.rank(), worker.seat_starts());
  const auto noise = std::make_shared<Noise>(sources.empty() ? 0 : options.state_kibibytes);
  worker.declare_keepsake("noise", noise);
  const auto total = job.state<std::uint64_t>("total");

  std::vector<std::uint64_t> words;
  for (core::Iteration at = worker.open_loop(0, options.steps, {__FILE__, __LINE__});
       at.step != core::StepId{}; at = worker.end_superstep(at.step, core::Ending::kNext)) {
    worker.view_keepsake(at.step);
    // Supersteps take from 0.8 to 1.2 times the mean, a quarter of it before the swap.
    noise->seed = mix(noise->seed + job.rank());
    const std::chrono::microseconds time(
        sources.empty() ? 0 : options.milliseconds * (800 + noise->seed % 400));
    std::this_thread::sleep_for(time / 4);
    const core::Bytes rim =
        fill(words, sources.empty() ? 0 : options.packet_kibibytes * sources.size(), noise->seed);
    std::vector<core::Packet> packets;
    for (const int rank : sources) {
      const std::size_t size = rim.size() / sources.size();
      packets.push_back({rank, {rim.subspan(packets.size() * size, size)}});
    }
    worker.begin_swap(at.step, packets, sources);
    std::this_thread::sleep_for(time - time / 4);
    for (const core::Packet& packet : worker.end_swap(at.step)) {
      std::uint64_t first = 0;
      std::memcpy(&first, packet.parts[0].data(), sizeof first);
      noise->seed = mix(noise->seed + first);
    }
  }
  print_digest(job, total, [&](const polder::Step&) { return noise->seed; });
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app("A stencil's swaps and saves, with a sleep as the work");
  bench::Options options;
  app.add_option("--steps", options.steps, "Supersteps");
  app.add_option("--milliseconds", options.milliseconds, "For each superstep");
  app.add_option("--state", options.state_kibibytes, "KiB in each machine's save");
  app.add_option("--packet", options.packet_kibibytes, "KiB for each neighbour in each superstep")
      ->check(CLI::PositiveNumber);
  return bench::run_polder(app, argc, argv, [&](polder::Job& job) { bench::run(job, options); });
}
