#include "cluster/scenario_digest.hpp"

#include <fmt/core.h>

#include <bit>
#include <polder/binding.hpp>

#include "cluster/migration/release_0_4.hpp"
#include "core/mix.hpp"

namespace flood {
namespace {

std::uint64_t digest_with(std::uint64_t fingerprint, const Problem& problem, bool keeps_results) {
  return mix(mix(fingerprint) + keeps_results) + std::bit_cast<std::uint64_t>(problem.start_time);
}

std::optional<std::uint64_t> find_mark(const Problem& problem, bool keeps_results,
                                       std::uint64_t saved, bool is_taken_over) {
  std::uint64_t mark = 0;
  const auto is_saved = [&](std::uint64_t fingerprint) {
    mark = saved - digest_with(fingerprint, problem, keeps_results);
    return mark <= migration::kMarkOfLaterJobs;
  };
  const bool is_found =
      is_saved(problem.fingerprint) ||
      (problem.had_fingerprint && problem.had_fingerprint(is_saved, is_taken_over));
  return is_found ? std::optional(mark) : std::nullopt;
}

// What no mended file of weather, levees or series changes.
auto frame_of(const Outline& outline) {
  return std::tie(outline.rows, outline.columns, outline.cell_size, outline.start_time,
                  outline.time_step, outline.gauge_every, outline.frame_every, outline.manning,
                  outline.infiltration, outline.dry_depth, outline.feeds);
}

constexpr const char* kHasChanged =
    "the scenario, a file that it names, or an option has changed since this job began, or "
    "differs between machines. Only the duration and the rows of series may change, and a "
    "statement may be added only if it changes no value. Restore it, or start again with a new "
    "--dir";

}  // namespace

std::uint64_t digest_of_scenario(const Problem& problem, bool keeps_results) {
  return digest_with(problem.fingerprint, problem, keeps_results);
}

std::uint64_t require_digest(const Problem& problem, bool keeps_results, std::uint64_t saved,
                             bool is_taken_over) {
  if (const auto mark = find_mark(problem, keeps_results, saved, is_taken_over)) return *mark;
  if (!is_taken_over || problem.misread_by_0_4.empty()) throw InputError(kHasChanged);
  throw InputError(
      fmt::format("the release that began this job misread {}, so its water so far is wrong. Start "
                  "again with a new --dir",
                  problem.misread_by_0_4));
}

bool require_digest_of_0_4(const Problem& problem, bool keeps_results, const Outline& saved) {
  if (frame_of(Outline::of(problem)) != frame_of(saved)) throw InputError(kHasChanged);
  const bool is_unchanged =
      problem.misread_by_0_4.empty() &&
      find_mark(problem, keeps_results, digest_of_scenario(saved.hollow_problem(), keeps_results),
                false);
  if (is_unchanged || polder::core::is_old_save_accepted()) return is_unchanged;
  constexpr const char* kRemedy =
      "add --accept-incomplete-save to go on from the save with the right reading";
  if (!problem.misread_by_0_4.empty()) {
    throw InputError(
        fmt::format("0.4.0 began this job and misread {}, so its water so far may be wrong. Start "
                    "again with a new --dir, or {}",
                    problem.misread_by_0_4, kRemedy));
  }
  throw InputError(fmt::format("{}. If you have only mended what 0.4.0 misread, you may also {}",
                               kHasChanged, kRemedy));
}

void require_sound_ratings(const Problem& problem, bool can_be_mended) try {
  for (const Requirement& requirement : problem.requirements) {
    if (requirement.check_old_job) requirement.check_old_job();
  }
} catch (const InputError& error) {
  throw InputError(fmt::format(
      "{}\nAn earlier release began this job, and did not check that. With that line, resume with "
      "--accept-changed-inputs. With another box, its water so far may be too high: start again "
      "with a new --dir{}",
      error.what(),
      can_be_mended ? ", or go on from it with that flag and --accept-incomplete-save" : ""));
}

}  // namespace flood
