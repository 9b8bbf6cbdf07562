#include "cli/remote/lines/line_owner.hpp"

#include <fmt/core.h>

#include <random>

#include "agent/output/held_lines.hpp"
#include "cli/remote/lines/line_order.hpp"
#include "model/bytes.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr std::size_t kTimeDigits = 12;
constexpr std::size_t kCommandDigits = 16;

bool is_disowned(const fs::path& folder, const std::string& run) {
  return LineOrder(folder, run).owner() == LineOrder::kDisowned;
}

}  // namespace

std::string new_run_name(const std::vector<std::string>& program) {
  return fmt::format("{:0{}x}{:08x}{:0{}x}",
                     std::chrono::system_clock::now().time_since_epoch() / 1ms, kTimeDigits,
                     std::random_device()(), digest_of(bytes_in(encode(program).header)).front(),
                     kCommandDigits);
}

bool have_one_command(const std::string& run, const std::string& other) {
  return run.ends_with(other.substr(other.size() - std::min(other.size(), kCommandDigits)));
}

bool Successor::continues(const std::string& earlier, JobId owner) const {
  if (owner == LineOrder::kDisowned) return false;
  if (owner != JobId{} && job != JobId{}) return owner == job;
  return have_one_command(earlier, run) && (!starts_over || earlier > run.substr(0, kTimeDigits));
}

void disown_other_jobs(const fs::path& folder, const Successor& successor) {
  for (const std::string& run : LineOrder::runs_in(folder)) {
    LineOrder order(folder, run);
    order.note_owner(successor.continues(run, order.owner()) ? successor.job
                                                             : LineOrder::kDisowned);
  }
}

std::set<std::string> own_runs(const fs::path& folder) {
  std::set<std::string> runs = LineOrder::runs_in(folder);
  std::erase_if(runs, std::bind_front(is_disowned, folder));
  return runs;
}

std::set<std::string> runs_with_lines(const fs::path& folder) {
  std::set<std::string> runs;
  for (const HeldLines& held : held_lines(folder)) runs.insert(held.run);
  std::erase_if(runs, std::bind_front(is_disowned, folder));
  return runs;
}

}  // namespace polder::remote
