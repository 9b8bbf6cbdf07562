#include "cluster/plans.hpp"

#include "core/mix.hpp"
#include "plan/rehearsal.hpp"

namespace flood {
namespace {

// For each pod, its own cells and its extent, and then the rows in each of its strips.
std::vector<Index> pack(const std::vector<PodPlan>& pods) {
  std::vector<Index> numbers;
  for (const PodPlan& pod : pods) {
    for (const Window& window : {pod.territory.owned(), pod.extent}) {
      numbers.insert(numbers.end(), {window.top, window.left, window.bottom, window.right});
    }
    for (const Window& block : pod.blocks) numbers.push_back(block.rows());
  }
  return numbers;
}

std::vector<PodPlan> unpack(const std::vector<Index>& numbers, const Window& grid, int workers) {
  std::vector<PodPlan> pods;
  auto next = numbers.begin();
  const auto window = [&] { return Window{*next++, *next++, *next++, *next++}; };
  while (next != numbers.end()) {
    PodPlan pod{Territory(grid, window()), window()};
    for (Index top = pod.extent.top; std::ssize(pod.blocks) < workers; top += *next++) {
      pod.blocks.push_back(pod.extent.rows_between(top, top + *next));
    }
    pods.push_back(std::move(pod));
  }
  return pods;
}

// Nothing if the problem has a guess at its wetness already, or there is nothing to cut.
std::optional<polder::List<float>> gather_sample(polder::Job& job, const Problem& problem) {
  if (problem.wetness || job.ranks() == 1) return std::nullopt;
  const auto sample = job.list<float>("sample");
  for (const polder::Step& step : job.once()) {
    step.all_gather(sample, read_sample(problem, step.rank(), step.ranks()));
  }
  return sample;
}

}  // namespace

std::vector<PodPlan> settle_plans(polder::Job& job, const Problem& problem, const Rhythm& rhythm,
                                  bool keeps_results) {
  const polder::Group pod = job.pod();
  // Saved state comes back as it was.
  const std::uint64_t inputs =
      mix(mix(mix(problem.fingerprint) + rhythm.exchange_every) + rhythm.slack) + keeps_results;
  const std::uint64_t begun_with = job.get(job.state("inputs", mix(inputs)));
  if (begun_with != mix(inputs)) {
    throw InputError(
        "the scenario, a file that it names, or an option has changed since this job began, or "
        "differs between machines: restore it, or start again with a new --dir");
  }

  const auto plan = job.list<Index>("plan");
  const std::optional<polder::List<float>> sample = gather_sample(job, problem);
  for (const polder::Step& step : pod.once()) {
    std::vector<Index> numbers;
    if (pod.member() == 0) {
      numbers = pack(partition(sample ? rehearsed(problem, step.get(*sample)) : problem,
                               pod.count(), pod.size(), rhythm));
    }
    if (sample) step.set(*sample, {});  // or every save would hold it
    step.broadcast(plan, numbers, job.rank() - pod.member());
  }
  return unpack(job.get(plan), problem.grid(), pod.size());
}

}  // namespace flood
