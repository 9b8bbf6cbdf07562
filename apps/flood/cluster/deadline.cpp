#include "cluster/deadline.hpp"

#include <fmt/chrono.h>

#include "core/updates.hpp"

namespace flood {

using polder::Step;
using namespace std::chrono_literals;

Deadline::Deadline(polder::Job& job, const Problem& problem, const Fields& fields)
    : job_(job),
      problem_(problem),
      fields_(fields),
      cores_(job.ranks() > 1 ? job.ranks() : fields.stencil().threads()),
      mail_(job, "patches"),
      patches_(job.list<Patch>("patches")),
      saved_workload_(job.list<Workload>("workload")),
      is_rehearsing_(job.state<std::int32_t>("is rehearsing")) {}

void Deadline::begin() {
  const auto give = [&](const Step& step) {
    const Slice own = fields_.stencil().own(step);
    return sample_patches(problem_, patch_side(problem_, job_.ranks()), fields_.ground(own),
                          fields_.water(own).depth);
  };
  mail_.gather(give, [&](const Step& step, const std::vector<Patch>& patches) {
    step.set(patches_, patches);
    step.set(is_rehearsing_, 1);
    start_rehearsal(patches);
  });
}

void Deadline::start_rehearsal(const std::vector<Patch>& patches) {
  rehearsal_ = std::async(std::launch::async, [patches, problem = problem_, cores = cores_,
                                               ranks = job_.ranks(), stop = stop_.get_token()] {
    const auto rehearsal = rehearse({problem, patch_side(problem, ranks), patches}, stop);
    return rehearsal ? Workload(problem, *rehearsal, cores) : Workload();
  });
}

void Deadline::look(const Step& step) {
  if (step.rank() != kEditor) return;
  if (step.get(is_rehearsing_) == 0) {
    for (const Workload& saved : step.get(saved_workload_)) workload_ = saved;
    return;
  }
  const std::vector<Patch> patches = step.get(patches_);
  if (!workload_ && !rehearsal_.valid()) start_rehearsal(patches);
  const auto found =
      step.observe([&] { return std::vector(workload_ ? 1 : 0, workload_.value_or(Workload())); });
  if (found.empty()) return;
  step.set(saved_workload_, found);
  step.set(patches_, {});
  step.set(is_rehearsing_, 0);
}

// An agent would mix up the editor's share with those of its pod-mates.
void Deadline::show(double standing, double reached) {
  if (job_.rank() != kEditor && job_.pod().first_rank() == kEditor) return;
  if (rehearsal_.valid() && rehearsal_.wait_for(0s) == std::future_status::ready)
    workload_ = rehearsal_.get();
  job_.show_progress(
      standing, problem_.duration, "s simulated", problem_.start_time,
      workload_ ? std::optional(workload_->share_by(problem_, reached)) : std::nullopt);
  if (workload_ && job_.untyped().job_id() == 0)
    tell_alone(reached, workload_->share_by(problem_, reached));
}

// Each line goes by the pace since the last, and comes after half as long again as the run has
// taken.
void Deadline::tell_alone(double time, double share) {
  constexpr auto kFirstLine = 5s;
  constexpr auto kLongestGap = 10min;
  const Timer::time_point now = Timer::now();
  if (!mark_) mark_ = {now, time};
  const double gain = share - workload_->share_by(problem_, mark_->time);
  const Timer::duration gap = now - mark_->when;
  if (gain <= 0 || gap < std::min<Timer::duration>((mark_->when - began_) / 2, kLongestGap)) return;
  mark_ = {now, time};
  if (now - began_ < kFirstLine) return;
  const auto left = std::chrono::ceil<std::chrono::seconds>(gap * (1 - share) / gain);
  tell({fmt::format("{:.0f} of {:.0f} s simulated, {:.0f}% done, {} s left, until {:%H:%M:%S}",
                    time, problem_.duration, std::floor(100 * share), left.count(),
                    fmt::localtime(std::time(nullptr) + left.count()))});
}

}  // namespace flood
