#include "cluster/scenario_digest.hpp"

#include <bit>

#include "core/mix.hpp"

namespace flood {
namespace {

std::uint64_t digest_with(std::uint64_t fingerprint, const Problem& problem, bool keeps_results) {
  return mix(mix(fingerprint) + keeps_results) + std::bit_cast<std::uint64_t>(problem.start_time);
}

}  // namespace

std::uint64_t digest_of_scenario(const Problem& problem, bool keeps_results) {
  return digest_with(problem.fingerprint, problem, keeps_results);
}

bool has_digest(const Problem& problem, bool keeps_results, std::uint64_t saved) {
  if (saved == digest_of_scenario(problem, keeps_results)) return true;
  return problem.earlier_fingerprints &&
         std::ranges::any_of(problem.earlier_fingerprints(), [&](std::uint64_t earlier) {
           return saved == digest_with(earlier, problem, keeps_results);
         });
}

void require_digest(const Problem& problem, bool keeps_results, std::uint64_t saved) {
  if (has_digest(problem, keeps_results, saved)) return;
  throw InputError(
      "the scenario, a file that it names, or an option has changed since this job began, or "
      "differs between machines. Only the duration and the rows of series may change, and a "
      "statement may be added only if it changes no value. Restore it, or start again with a new "
      "--dir");
}

}  // namespace flood
