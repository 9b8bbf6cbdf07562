#include "agent/watches/hung_disks.hpp"

#include <fmt/core.h>

#include "protocol/timer.hpp"

namespace polder {
namespace {

// A sync on a busy disk can take many seconds, however short the cut-off time is.
constexpr Duration kLeastWaitForTheDisk = std::chrono::seconds(30);

}  // namespace

std::optional<std::string> describe_hang(const AgentOptions& options, Duration standstill,
                                         Duration grace) {
  const Duration limit = std::max(options.settings.cut_off, kLeastWaitForTheDisk) + grace;
  if (standstill <= limit) return std::nullopt;
  return fmt::format("{}{} has not answered for {:g} s", options.directory.string(),
                     options.archive.empty() ? "" : " or the archive", seconds(limit));
}

}  // namespace polder
