#include "pool.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>

#include "model/codec.hpp"

namespace polder::sim {
namespace {

constexpr std::size_t kMaxProcesses = 256;
constexpr time_t kMaxProcessorSeconds = 120;  // for one seed
constexpr std::uint64_t kProgressEvery = 50'000;

// Shared by all processes of the pool.
struct Scoreboard {
  struct Slot {
    std::uint64_t seed;
    std::size_t coverage_size;
    std::array<char, 4096> coverage;  // encoded

    Coverage load() const {
      return coverage_size ? decode<Coverage>({coverage.data(), coverage_size}) : Coverage{};
    }
  };

  std::atomic<std::uint64_t> taken;
  std::atomic<std::uint64_t> passed;
  std::atomic<std::uint64_t> failed;
  std::array<Slot, kMaxProcesses> slots;

  void pass() {
    if (const std::uint64_t count = ++passed; count % kProgressEvery == 0) {
      fmt::print("{} passed so far\n", count);
      std::fflush(stdout);
    }
  }

  void fail(std::uint64_t seed, std::string_view why) {
    ++failed;
    fmt::print("seed {} failed: {}\n", seed, why);
    std::fflush(stdout);
  }
};

std::shared_ptr<Scoreboard> make_scoreboard() {
  void* memory =
      mmap(nullptr, sizeof(Scoreboard), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  POLDER_ASSERT(memory != MAP_FAILED);
  return {new (memory) Scoreboard{}, [](Scoreboard* board) { munmap(board, sizeof *board); }};
}

void add(Coverage& sum, const Coverage& more) {
  for (const auto& [name, count] : more) sum[name] += count;
}

[[noreturn]] void work(const Seeds& seeds, Scoreboard& board, Scoreboard::Slot& slot,
                       const std::function<Coverage(std::uint64_t)>& attempt) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Coverage coverage = slot.load();
  while (board.failed < seeds.max_failures) {
    const std::uint64_t offset = board.taken++;
    if (offset >= seeds.count) break;
    slot.seed = seeds.first + offset;
    const itimerval limit{.it_value = {.tv_sec = kMaxProcessorSeconds}};
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    try {
      add(coverage, attempt(slot.seed));
      slot.coverage_size = encode(coverage).header.copy(slot.coverage.data(), slot.coverage.size());
      board.pass();
    } catch (const std::exception& error) {
      board.fail(slot.seed, error.what());
    }
  }
  std::exit(0);  // which writes the profile, in a build that takes one
}

}  // namespace

Score try_seeds(const Seeds& seeds, const std::function<Coverage(std::uint64_t)>& attempt) {
  const std::shared_ptr<Scoreboard> board = make_scoreboard();
  std::map<pid_t, Scoreboard::Slot*> children;
  const auto spawn = [&](Scoreboard::Slot& slot) {
    std::fflush(stdout);
    const pid_t child = fork();
    POLDER_ASSERT(child >= 0);
    if (child == 0) work(seeds, *board, slot, attempt);
    children[child] = &slot;
  };
  const std::size_t processes = std::min({seeds.processes, seeds.count, kMaxProcesses});
  for (std::size_t at = 0; at < processes; ++at) spawn(board->slots[at]);
  while (!children.empty()) {
    int status = 0;
    const auto ended = children.extract(wait(&status));
    if (!ended || status == 0) continue;
    board->fail(ended.mapped()->seed,
                WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "its process exited");
    spawn(*ended.mapped());
  }
  Score score{board->passed, board->failed};
  for (const Scoreboard::Slot& slot : board->slots) add(score.coverage, slot.load());
  return score;
}

}  // namespace polder::sim
