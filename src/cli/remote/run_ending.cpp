#include "cli/remote/run_ending.hpp"

namespace polder::remote {
namespace {

// A machine without a seat halts by itself, as when a stop reaches it before the plan does.
bool speaks_for_the_job(const RunSight& sight) {
  if (!sight.reported) return false;
  if (sight.is_members_word || sight.reported->outcome == Outcome::kFinished) return true;
  return !sight.is_hidden && !(sight.is_stopping && sight.any_awake);
}

}  // namespace

std::optional<Ending> find_ending(const RunSight& sight) {
  if (speaks_for_the_job(sight)) return sight.reported;
  const auto halt = [&](std::string reason, Remains remains) {
    return Ending{Outcome::kHalted, std::move(reason), sight.job_save, false, remains};
  };
  if (sight.is_interrupted) return halt("it was interrupted", Remains::kSave);
  if (sight.is_hidden) {
    if (!sight.is_overdue) return std::nullopt;
    return out_of_reach(sight.job_save);
  }
  if (!sight.has_started && !sight.is_stopping) return sight.failed_start;
  if (!sight.is_lost && !sight.is_overdue) return std::nullopt;
  if (!sight.has_started) return halt("it was interrupted", Remains::kSave);
  return halt(sight.is_lone ? "the job's only machine was lost"
                            : "every machine was lost, or is out of reach",
              Remains::kUnseen);
}

Ending out_of_reach(Superstep job_save) {
  return {Outcome::kUnknown, "the job's hosts are out of this machine's reach", job_save};
}

}  // namespace polder::remote
