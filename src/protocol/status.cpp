#include "protocol/status.hpp"

#include "protocol/pod_member.hpp"

namespace polder {

Status status_of(const Context& context, const PodMember* pod_member, Status::Scope scope) {
  Status status{.started = context.plan.has_value(),
                .saved = context.decisions.in_memory(),
                .job_save = context.decisions.recorded,
                .seat_memory_bytes = context.decisions.seat_memory_bytes,
                .seat_save_bytes = context.decisions.seat_save_bytes,
                .has_stencil = context.decisions.has_stencil,
                .finishing = context.decisions.finishing};
  if (!context.plan) return status;
  status.job = context.plan->job;
  status.run = context.plan->run;
  const Superstep origin = context.plan->superstep;
  if (origin > Superstep{}) status.resumed_from = origin;
  if (!pod_member) return status;

  status.pod = pod_member->pod();
  status.is_root = pod_member->is_root();
  status.figures = pod_member->figures();
  status.lease = pod_member->lease();
  if (const Orders::Standing* orders = pod_member->orders()) {
    status.base_ordinal = orders->base.position.ordinal();
    status.is_hurried = context.decisions.undrained || !orders->park_at.empty();
  }
  for (const auto& [seat, seat_workers] : pod_member->workers_by_seat()) {
    status.seats.push_back(seat);
    status.log_bytes += seat_workers.log().bytes();
    status.log_memory_bytes += seat_workers.log().memory_bytes();
    status.log_budget_bytes += seat_workers.log().budget_bytes();
  }
  if (scope == Status::Scope::kMachine) return status;
  status.pods.resize(context.seating.pods().count);
  for (const Summary& summary : pod_member->pod_summaries().summaries()) {
    if (summary.straggler &&
        (!status.straggler || summary.straggler->holdup.share > status.straggler->holdup.share))
      status.straggler = summary.straggler;
    const bool is_shown =
        context.directory.watches(summary.pod) || status.is_root || summary.pod == status.pod;
    if (!is_shown || !context.roster->has(summary.pod)) continue;
    const PodView& view = context.roster->view(summary.pod);
    const Summary::Standing& standing = summary.standing;
    const bool is_current = summary.edition.first == view.number;
    const Position position =
        summary.pod == status.pod ? pod_member->position() : summary.spread.slowest;
    const bool is_protected =
        summary.pod == status.pod
            ? pod_member->is_protected()
            : is_current && standing.is_protected && pod_member->pod_summaries().is_fresh(summary);
    status.pods[index(summary.pod)] = {view, position, standing.base.position, is_protected,
                                       !is_current || standing.recovering};
  }
  if (const Orders::Standing* orders = pod_member->orders()) {
    status.pods[index(*status.pod)].start = orders->start.value().position;
  }
  return status;
}

}  // namespace polder
