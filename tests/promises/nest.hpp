// The loops that the programs run, and the file in which they record what they see. The runtime
// knows nothing about that file. nest.py walks the same loops.
#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <numeric>
#include <polder/polder.hpp>
#include <thread>

namespace promises {

using Word = std::uint32_t;
using Cell = std::uint64_t;
using Grid = polder::Array<Cell, 2>;
using Box = polder::Box<2>;
using polder::Index;
using polder::Step;

constexpr Word kTorn = 0xdeadbeef;

inline Word mix(Word a, Word b) {
  const Word product = (a * 0x01000193U + b + 1) * 0x9e3779b1U;
  return product ^ (product >> 15);
}

inline double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// One file for each process. Each line is flushed, so that a kill loses nothing. Its name is of the
// kind that Polder leaves alone, or a rollback would take its last lines back.
class History {
 public:
  History(const std::string& folder, int rank)
      : file_(folder + "/.polder-worker-" + std::to_string(rank) + "-" + std::to_string(getpid()) +
              "-" + std::to_string(static_cast<std::int64_t>(born_ * 1000)) + ".log") {
    if (!file_) throw std::runtime_error("cannot write a history in " + folder);
  }

  void record(Word turn, const std::vector<Word>& words) {
    file_ << std::dec << static_cast<std::int64_t>((unix_seconds() - born_) * 1000) << ' ' << turn;
    for (const Word word : words) file_ << ' ' << std::hex << word;
    file_ << std::endl;
  }

 private:
  double born_ = unix_seconds();
  std::ofstream file_;
};

struct Options {
  Word seed;
  Index epochs;
  Word steps;
  std::chrono::milliseconds pace;
  Index width;
  std::string folder;
};

// Where a worker stands when it takes a turn.
struct Place {
  int level;
  Index epoch;
  int nearest;      // levels outside this one lie between arrive() and wait()
  int nearest_get;  // the outermost level to read on demand
};

class Nest {
 public:
  explicit Nest(const Options& options)
      : options_(options), history_(options.folder, job_.rank()) {}
  virtual ~Nest() noexcept(false) = default;

  void run() {
    if (pod_level_ == 0) {
      for (auto& step : job_.supersteps(options_.epochs * options_.steps)) {
        pod_step(step, step.number(), 0);
      }
    } else {
      for (auto& epoch : job_.supersteps(options_.epochs)) superstep(epoch, 0, epoch.number(), 0);
    }
    for (auto& last : job_.once()) print(last, take_turn(last, {0, options_.epochs, 0, 0}));
  }

 protected:
  virtual std::vector<Word> read(const Step& step, const Place& place, Word turn) = 0;
  virtual void write(const Step& step, const Place& place, Word turn, Word value) = 0;
  virtual void end_whole_superstep(const Step&) {}  // of the job, when its boundary is not split

  // A rank whose smallest group in common with this worker is at `level`.
  int peer(int level, Word salt) const {
    const polder::Group group = job_.group(level);
    const Word children = job_.shape()[level];
    const Word child_size = group.size() / children;
    const Word draw = mix(salt, job_.rank());
    const Word child = (group.member() / child_size + 1 + draw % (children - 1)) % children;
    return group.first_rank() + static_cast<int>(child * child_size + draw / 256 % child_size);
  }

  // A block of cells holds 1, 2, 3... times its value.
  void fill(Cell* cells, Cell value) const {
    for (Index at = 0; at < options_.width; ++at) cells[at] = value * (at + 1);
  }

  Word value_of(const Cell* cells) const {
    Cell wrong = 0;
    for (Index at = 0; at < options_.width; ++at) wrong |= cells[at] ^ (cells[0] * (at + 1));
    return wrong != 0 ? kTorn : static_cast<Word>(cells[0]);
  }

  template <class Declare>
  auto for_each_level(const std::string& name, Declare declare) {
    std::vector<decltype(declare(name))> handles;
    for (int level = 0; level <= pod_level_; ++level) {
      handles.push_back(declare(name + std::to_string(level)));
    }
    return handles;
  }

  template <class T>
  std::vector<polder::State<T>> state_for_each_level(const std::string& name) {
    return for_each_level(name, [&](const std::string& full) { return job_.state<T>(full); });
  }

  polder::Job job_;
  Options options_;
  int pod_level_ = job_.levels() - 1;
  Index ranks_ = job_.ranks();

 private:
  void superstep(const Step& step, int level, Index epoch, int nearest) {
    const Word value = take_turn(step, {level, epoch, nearest, nearest});
    if (level == 0) print(step, value);
    const Word plan = mix(mix(options_.seed, epoch), level * 1000 + step.number());
    inner_loop(step, level + 1, epoch, nearest, plan);
    if (plan % 2 == 0 && level == 0) end_whole_superstep(step);
    if (plan % 2 == 0) return;
    step.arrive();
    inner_loop(step, level + 1, epoch, level + 1, plan + 1);
    step.wait();
  }

  // Siblings run different numbers of supersteps, and now and then none.
  void inner_loop(const Step& outer, int level, Index epoch, int nearest, Word plan) {
    const polder::Group group = outer.group(level);
    const Word draw = mix(plan, group.index());
    if (level < pod_level_) {
      for (auto& step : group.supersteps(draw % 3)) superstep(step, level, epoch, nearest);
      return;
    }
    const Word count = draw % 8 == 0 ? 0 : options_.steps - draw / 8 % (options_.steps / 2);
    for (auto& step : group.supersteps(count)) pod_step(step, epoch, nearest);
  }

  void pod_step(const Step& step, Index epoch, int nearest) {
    // Most loops read only inside the pod, so that nothing gives them a reason to wait.
    const int nearest_get = epoch % 3 == 0 ? nearest : pod_level_;
    const Word value = take_turn(step, {pod_level_, epoch, nearest, nearest_get});
    if (nearest == 0 && step.number() % options_.steps == 1) print(step, value);
    std::this_thread::sleep_for(options_.pace);
  }

  // Reads, then writes a value that depends on all that this worker has ever read.
  Word take_turn(const Step& step, const Place& place) {
    const Word turn = step.get(turns_);
    std::vector<Word> words = read(step, place, turn);
    const Word value = std::accumulate(words.begin(), words.end(), step.get(chain_), mix);
    words.push_back(value);
    history_.record(turn, words);

    step.set(turns_, turn + 1);
    step.set(chain_, value);
    write(step, place, turn, value);
    return value;
  }

  void print(const Step& step, Word value) const {
    step.print(std::to_string(job_.rank()) + " " + std::to_string(value));
  }

  History history_;
  polder::State<Word> turns_ = job_.state<Word>("turns");
  polder::State<Word> chain_ = job_.state<Word>("chain", mix(options_.seed, job_.rank()));
};

template <class Program>
int run(int count, char** words) {
  const char* folder = std::getenv("RECORDER_HISTORY");
  if (count != 6 || folder == nullptr) {
    std::cerr << "usage: RECORDER_HISTORY=FOLDER PROGRAM SEED EPOCHS STEPS PACE_MS WIDTH\n";
    return 2;
  }
  const auto number = [&](int at) { return static_cast<Word>(std::stoul(words[at])); };
  const std::chrono::milliseconds pace(number(4));
  Program({number(1), number(2), number(3), pace, number(5), folder}).run();
  return 0;
}

}  // namespace promises
