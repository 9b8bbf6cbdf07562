// The program that faults are tried on. Every step mixes reads and adds at every level into its
// state, and every job superstep prints a hash of it. So one stale read, or one write that is lost
// or doubled, changes all later lines.
#include <CLI/CLI.hpp>
#include <fstream>
#include <random>
#include <thread>

#include "polder/polder.hpp"

namespace {

using namespace polder;
using Word = std::uint64_t;

constexpr Index kCellsEach = 8192;
constexpr std::chrono::milliseconds kPace{10};

struct Options {
  std::filesystem::path folder;
  Index steps = 5;
  Index middle_steps = 2;
  Index burst_cells = 0;
  bool always_crawl = false;
  bool diary = false;
  std::string input;
  std::string flaw;
};

Word mix(Word word) { return (word ^ (word >> 29) ^ 0x5bd1e995) * 0x9e3779b97f4a7c15; }

class Mixer {
 public:
  explicit Mixer(const Options& options) : options_(options) {
    if (!options.input.empty()) job_.input(options.input);
  }

  void run() {
    for (auto& epoch : job_.supersteps()) {
      if (job_.levels() == 3) {
        for (auto& middle : epoch.group(1).supersteps(options_.middle_steps)) run_pod(middle);
      } else {
        run_pod(epoch);
      }
      send_burst(epoch);
      epoch.sum(total_, epoch.get(hash_) >> 16);
      epoch.wait();
      const std::string total = std::to_string(epoch.get(total_));
      if (job_.rank() == 0) epoch.print(std::to_string(epoch.number()) + " " + total);
      if (epoch.number() == last_epoch()) break;
    }
    if (job_.rank() == 0) job_.print("digest " + std::to_string(job_.get(total_)));
  }

 private:
  // The test names it while it is still far ahead, so all workers agree. Until then they crawl.
  std::optional<Index> last_epoch() const {
    Index last = 0;
    if (std::ifstream(options_.folder / "last") >> last) return last;
    return std::nullopt;
  }

  void run_pod(const Step& outer) {
    for (auto& step : outer.pod().supersteps(options_.steps)) {
      if (options_.always_crawl || !last_epoch()) std::this_thread::sleep_for(kPace);
      Word hash = step.get(hash_) + flaw();
      for (int level = 0; level < job_.levels(); ++level) {
        hash = mix(hash + step.get(cells_, cell_across(level, hash)));
        step.add(cells_, cell_across(level, mix(hash)), hash);
      }
      const auto tile = step.write(cells_);
      for (Index cell = tile.tile().begin[0]; cell < tile.tile().end[0]; ++cell) {
        tile(cell) = mix(tile(cell) + hash);
      }
      for (Index cell = 0; cell < kCellsEach; ++cell) hash += tile(tile.tile().begin[0] + cell);
      step.set(hash_, hash);
      step.set(steps_done_, step.get(steps_done_) + 1);
      if (options_.flaw == "unsent") step.set(unsent_, ++hidden_);
      if (options_.diary) write_diary(step.get(steps_done_));
    }
  }

  // A cell of the worker that is half way round this one's group at that level.
  Index cell_across(int level, Word choice) const {
    const Group group = job_.group(level);
    const int owner = group.first_rank() + (group.member() + group.size() / 2) % group.size();
    return owner * kCellsEach + static_cast<Index>(choice >> 20) % kCellsEach;
  }

  void send_burst(const Step& epoch) const {
    const Index first = cell_across(0, 0);
    const std::vector<Word> values(kCellsEach, epoch.get(hash_));
    for (Index sent = 0; sent < options_.burst_cells; sent += kCellsEach) {
      epoch.add(cells_, Box<1>{first, first + kCellsEach}, values);
    }
  }

  Word flaw() {
    if (options_.flaw == "hidden-state") return ++hidden_;
    return options_.flaw == "random" ? std::random_device()() : 0;
  }

  // Unlike printed lines, a diary shows the steps that a replay repeats. Its name has Polder
  // leave it unordered.
  void write_diary(Index steps) const {
    const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
    std::ofstream(options_.folder / (".polder-diary-" + std::to_string(job_.rank())), std::ios::app)
        << steps << ' ' << std::fixed << now.count() << '\n';
  }

  const Options& options_;
  Job job_;
  const Array<Word> cells_ = job_.array<Word>("cells", {job_.ranks() * kCellsEach});
  const State<Word> hash_ = job_.state<Word>("hash", job_.rank());
  const State<Word> total_ = job_.state<Word>("total");
  const State<Index> steps_done_ = job_.state<Index>("steps done");
  const State<Word> unsent_ = job_.state<Word>("unsent");
  Word hidden_ = 0;
};

}  // namespace

int main(int count, char** words) {
  Options options;
  CLI::App app;
  app.add_option("folder", options.folder, "Holds the file `last`, and the diaries")->required();
  app.add_option("--steps", options.steps, "Of a pod, in each superstep around them");
  app.add_option("--middle-steps", options.middle_steps, "In a shape of three levels");
  app.add_flag("--always-crawl", options.always_crawl, "Even once the last epoch is named");
  app.add_option("--burst-cells", options.burst_cells, "Added to another pod in each epoch");
  app.add_flag("--diary", options.diary);
  app.add_option("--input", options.input);
  app.add_option("--flaw", options.flaw)
      ->check(CLI::IsMember({"hidden-state", "random", "unsent"}));
  CLI11_PARSE(app, count, words);
  Mixer(options).run();
}
