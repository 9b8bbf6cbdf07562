#include "protocol/settings.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "model/errors.hpp"

namespace polder {

std::uint64_t log_budget(const Settings& settings, std::uint64_t state_bytes,
                         std::uint64_t sent_bytes) {
  // These keep a job that sends much and holds little from saving more often than pays.
  constexpr std::uint64_t kLeastBytes = std::uint64_t{256} << 20;
  constexpr std::uint64_t kRounds = 64;
  constexpr std::uint64_t kMostBytesForRounds = std::uint64_t{1} << 30;
  return settings.log_budget_bytes.value_or(
      std::max({kStatesInLogBudget * state_bytes, kLeastBytes,
                std::min(kRounds * sent_bytes, kMostBytesForRounds)}));
}

std::size_t watched_pods(const Settings& settings) {
  return settings.watched_pods.value_or(kDomains);
}

Duration wake_time(const Settings& settings) {
  constexpr Duration kForEachMachine = std::chrono::milliseconds(10);
  return std::min<Duration>(kForEachMachine * settings.machines, settings.cut_off / 6);
}

unsigned overload_of(std::size_t workers, std::size_t cores) {
  constexpr std::size_t kBearableWorkersEachCore = 32;
  const std::size_t bearable = kBearableWorkersEachCore * cores;
  return std::clamp<std::size_t>((workers + bearable - 1) / bearable, 1, kMaxOverload);
}

void check(const Settings& settings) {
  const std::size_t pods = settings.shape.pod_count();
  if (settings.machines < pods) {
    throw UsageError(fmt::format("shape {} has {} pods, so it needs {} machines or more, not {}",
                                 settings.shape.text(), pods, pods, settings.machines));
  }
  if (settings.protect && !settings.lone && settings.machines < kDomains * pods) {
    throw UsageError(fmt::format(
        "a protected pod needs 3 machines, so shape {} needs {}, not {}. Add machines, or pass "
        "--protect off",
        settings.shape.text(), kDomains * pods, settings.machines));
  }
}

}  // namespace polder
