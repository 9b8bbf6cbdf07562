#include "cluster/strip.hpp"

#include "core/digest.hpp"
#include "core/ledger.hpp"

namespace flood {
namespace {

Index most_ahead(const PodPlan& pod, const Rhythm& rhythm) {
  return pod.territory.steps_ahead(rhythm.exchange_every, rhythm.slack);
}

Seams seams_of(const PodPlan& pod, int worker, const Rhythm& rhythm) {
  return {pod.territory, pod.blocks[worker], most_ahead(pod, rhythm)};
}

// An array in which each worker has values to itself, as many as `sizes_in(its pod's plan)` says.
polder::Array<float> declare_store(
    polder::Job& job, std::string name, const std::vector<PodPlan>& pods,
    const std::function<std::vector<Index>(const PodPlan&)>& sizes_in) {
  return job.pod_array<float, 1>(std::move(name),
                                 [&](int pod) { return tiles_of(sizes_in(pods[pod])); },
                                 {.access = polder::Access::kClosed});
}

// Calls `action(worker, cells)` for each of the blocks that has some of `wanted`.
template <class Action>
void for_each_share(const std::vector<Window>& blocks, const Window& wanted, Action action) {
  for (int worker = 0; worker < std::ssize(blocks) && blocks[worker].top < wanted.bottom;
       ++worker) {
    if (blocks[worker].bottom <= wanted.top) continue;
    if (const Window cells = wanted & blocks[worker]; !cells.empty()) action(worker, cells);
  }
}

float* open_store(const polder::Step& step, polder::Array<float> store, Index begin, Index end) {
  const Index first = step.tile(store).begin[0];
  const polder::Box<1> box{first + begin, first + end};
  return box.empty() ? nullptr : &step.update(store, box)[box.begin];
}

bool follows_the_ring(const Stage& stage) {
  return stage.step == 0 && stage.kind != Stage::Kind::kAhead;
}

// The stages [first, end) that share a batch with stage `number`. The ring's arrival and a report
// both need all rows to have taken the same steps, so no batch runs past either.
std::pair<Index, Index> batch_around(std::span<const Stage> stages, std::span<const Tick> ticks,
                                     Index number, Index most) {
  const auto starts_batch = [&](Index at) {
    return at % most == 0 || at == std::ssize(stages) || follows_the_ring(stages[at]) ||
           ticks[stages[at - 1].step].ends_report;
  };
  Index first = number;
  Index end = number + 1;
  while (!starts_batch(first)) --first;
  while (!starts_batch(end)) ++end;
  return {first, end};
}

}  // namespace

Strip::Strip(polder::Job& job, const Problem& problem, const std::vector<PodPlan>& pods,
             const Rhythm& rhythm, Recorder* recorder)
    : problem_(problem),
      block_(pods[job.pod().index()].blocks[job.pod().member()]),
      owned_(pods[job.pod().index()].owned_by(job.pod().member())),
      pod_owned_(pods[job.pod().index()].territory.owned()),
      stepper_(problem, block_, owned_),
      seams_(seams_of(pods[job.pod().index()], job.pod().member(), rhythm)),
      water_(job, "water", Water::kPlaneCount,
             [&](int pod, int worker) { return with_halo(pods[pod].blocks[worker]); }),
      deepest_(job.state<float>("deepest here")),
      recorder_(recorder) {
  if (!problem.time_step) {
    water_at_start_.emplace(
        job, "water at the period's start", Water::kPlaneCount,
        [&](int pod, int worker) { return with_halo(pods[pod].blocks[worker]); });
  }
  slack_seams_ = declare_store(job, "slack seams", pods, [&](const PodPlan& pod) {
    return Seams::sizes(pod.territory, pod.blocks, most_ahead(pod, rhythm));
  });
  batch_seams_ = declare_store(job, "batch seams", pods, [](const PodPlan& pod) {
    std::vector<Index> sizes;
    std::ranges::transform(pod.blocks, std::back_inserter(sizes), Batch::store_size);
    return sizes;
  });
  declare_halos(job, pods);
  declare_rings(job, pods);
}

void Strip::declare_halos(polder::Job& job, const std::vector<PodPlan>& pods) const {
  const int level = job.pod().level();
  for (int pod = 0; pod < std::ssize(pods); ++pod) {
    const std::vector<Window>& blocks = pods[pod].blocks;
    for (int to = 0; to < std::ssize(blocks); ++to) {
      const Window reach = with_halo(blocks[to]);
      for_each_share(blocks, reach, [&](int from, const Window& cells) {
        if (from == to) return;
        // Of the farthest row, a step reads only the last plane.
        const Index skipped = cells.top == reach.top ? Water::kPlaneCount - 1 : 0;
        job.transfer(level, water_.part(pod, from, cells, skipped),
                     water_.part(pod, to, cells, skipped));
      });
    }
  }
}

void Strip::declare_rings(polder::Job& job, const std::vector<PodPlan>& pods) const {
  for (int pod = 0; pod < std::ssize(pods); ++pod) {
    const std::vector<Window>& blocks = pods[pod].blocks;
    for (int source = 0; source < std::ssize(pods); ++source) {
      const Window border = with_halo(pods[pod].extent) & pods[source].territory.owned();
      if (source == pod || border.empty()) continue;
      for (int to = 0; to < std::ssize(blocks); ++to) {
        for_each_share(pods[source].blocks, with_halo(blocks[to]) & border,
                       [&](int from, const Window& cells) {
                         job.transfer(0, water_.part(source, from, cells),
                                      water_.part(pod, to, cells));
                       });
      }
    }
  }
}

Water Strip::water(const polder::Step& step, std::span<const Window> changed) const {
  const std::vector<Plane<float>> planes = water_.update(step, changed);
  return {planes[0], planes[1], planes[2]};
}

float* Strip::seam_store(const polder::Step& step, const Stage& stage) const {
  return open_store(step, slack_seams_, seams_.begin(stage.step), seams_.end(stage.step));
}

Seam Strip::seam(const polder::Step& step, const Stage& stage) const {
  if (stage.kind == Stage::Kind::kWhole) return {};
  return {seams_.cells(stage.step), seam_store(step, stage),
          stage.kind == Stage::Kind::kAhead ? Seam::Use::kKeep : Seam::Use::kBorrow};
}

void Strip::start(const polder::Step& step) {
  const Water state = water(step, std::array{with_halo(block_)});
  stepper_.fill_initial(state);
  if (!recorder_) return;
  stepper_.keep_peaks(recorder_->peaks(step, std::array{owned_}));
  stepper_.record_initial_peaks(state);
  recorder_->record(step, stepper_, state, kStart, owned_);
}

void Strip::advance(const polder::Step& step, std::span<const Stage> stages,
                    std::span<const Tick> ticks, Index number) {
  const auto [first, end] = batch_around(stages, ticks, number, Batch::most_tasks(block_));
  const std::span batched = stages.subspan(first, end - first);
  std::vector<Task> tasks;
  for (const Stage& stage : batched) {
    tasks.push_back({ticks[stage.step], stage.region, seam(step, stage)});
  }
  const Batch batch(block_, tasks, open_store(step, batch_seams_, 0, Batch::store_size(block_)));
  const Water state = water(step, std::array{with_halo(block_)});
  if (recorder_) stepper_.keep_peaks(recorder_->peaks(step, std::array{tasks[0].region.window}));
  if (follows_the_ring(stages[number])) stepper_.forget_dry_ring();

  const Index turn = number - first;
  stepper_.deepest() = step.get(deepest_);
  stepper_.step_edges(state, batch, turn);
  water_.arrive_with(step, tasks[turn].region.parts());
  stepper_.step_band(state, batch, turn);
  step.set(deepest_, stepper_.deepest());
  if (recorder_) {
    recorder_->record(step, stepper_, state, tasks[turn].tick, tasks[turn].region & owned_);
  }
  if (number + 1 < end) return;
  // Zeros cost nothing to save.
  for (const Stage& stage : batched) {
    if (stage.kind != Stage::Kind::kCatchUp) continue;
    std::fill_n(seam_store(step, stage), seams_.end(stage.step) - seams_.begin(stage.step), 0.0F);
  }
  if (end == std::ssize(stages)) discard_leftovers(step, state);
}

// The ring and the batches' seams are spent when an epoch ends, which is where most saves fall.
// They can be half of the state.
void Strip::discard_leftovers(const polder::Step& step, const Water& state) const {
  for (const Window& part : Region(with_halo(block_), pod_owned_).parts()) {
    if (part.empty()) continue;
    for (Index row = part.top; row < part.bottom; ++row) {
      for (const Plane<float>& plane : state.planes()) {
        std::fill_n(plane.at(row, part.left), part.columns(), 0.0F);
      }
    }
  }
  const Index size = Batch::store_size(block_);
  std::fill_n(open_store(step, batch_seams_, 0, size), size, 0.0F);
}

void Strip::keep_start(const polder::Step& step, std::size_t next_report) {
  water_.copy_to(step, *water_at_start_);
  step.set(deepest_, 0.0F);
  if (recorder_) recorder_->keep_start(step, next_report);
}

void Strip::go_back(const polder::Step& step, std::size_t next_report) {
  water_at_start_->copy_to(step, water_);
  stepper_.forget_dry_cells();
  if (recorder_) recorder_->go_back(step, next_report);
}

Survey Strip::survey(const polder::Step& step) const {
  const Survey now = flood::survey(water(step), owned_, problem_.dry_depth);
  return {std::max(now.deepest, step.get(deepest_)), now.fastest};
}

void Strip::copy_depth(const polder::Step& step, std::span<float> values) const {
  const Water state = water(step);
  auto value = values.begin();
  for (Index row = owned_.top; row < owned_.bottom; ++row) {
    for (Index column = owned_.left; column < owned_.right; ++column) {
      *value++ = stepper_.ground().is_wall(row, column) ? kNoData : *state.depth.at(row, column);
    }
  }
}

std::uint64_t Strip::digest(const polder::Step& step) const {
  return flood::digest(water(step), owned_);
}

}  // namespace flood
