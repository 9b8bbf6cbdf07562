#pragma once

#include <functional>
#include <numeric>

#include "cluster/swap.hpp"

namespace flood {

// Carries values between all workers and the editor, through the first worker of each pod. So the
// editor has a link to each pod, and not to each machine.
template <class T>
class EditorMail {
 public:
  using Values = std::vector<T>;
  using Give = std::function<Values(const polder::Step&)>;
  using Take = std::function<void(const polder::Step&, Values)>;

  // A declaration. The other calls stand where a loop of the job may, unless they take a step.
  EditorMail(polder::Job& job, const std::string& name)
      : job_(job), in_pod_(job.list<T>(name + " of a pod")) {}

  // The editor takes what all workers give, in order of rank. `merge` may shorten that on the way.
  void gather(const Give& give, const Take& take,
              const std::function<Values(Values)>& merge = std::identity()) const {
    gather_in_pods(give, merge);
    for (const polder::Step& step : job_.once()) {
      Values all = collect(step, leaders(), step.get(in_pod_));
      step.set(in_pod_, {});
      if (step.rank() == kEditor) take(step, merge(std::move(all)));
    }
  }

  // The same for many bytes, which the editor takes where they have arrived, pod by pod.
  void gather_in_place(
      const Give& give,
      const std::function<void(const polder::Step&, std::span<const polder::core::Bytes>)>& take)
      const {
    gather_in_pods(give, std::identity());
    for (const polder::Step& step : job_.once()) {
      Values own = step.get(in_pod_);
      if (step.rank() == kEditor) {
        auto all = swap_in_place<T>(step, {}, leaders().others());
        all.insert(all.begin(), std::as_bytes(std::span(own)));
        take(step, all);
      } else {
        collect(step, leaders(), std::move(own));
      }
      step.set(in_pod_, {});
    }
  }

  // The same in a superstep of the job, where no loop may stand. It passes two boundaries.
  void gather(const polder::Step& step, const Give& give, const Take& take,
              const std::function<Values(Values)>& merge) const {
    Values all = collect(step, leaders(), merge(collect(step, members(), give(step))));
    if (step.rank() == kEditor) take(step, merge(std::move(all)));
  }

  // Each worker takes those of the editor's values whose `rank` is its own.
  void scatter(const Give& give, const Take& take) const {
    for (const polder::Step& step : job_.once())
      step.set(in_pod_, spread(step, leaders(), step.rank() == kEditor ? give(step) : Values()));
    for (const polder::Step& step : job_.pod().once()) {
      Values own = spread(step, members(), step.get(in_pod_));
      step.set(in_pod_, {});
      take(step, std::move(own));
    }
  }

 private:
  // Every so many ranks, of which the first speaks with the others.
  struct Circle {
    int first;
    int end;
    int gap;

    std::vector<int> others() const {
      std::vector<int> ranks;
      for (int rank = first + gap; rank < end; rank += gap) ranks.push_back(rank);
      return ranks;
    }
  };

  void gather_in_pods(const Give& give, const std::function<Values(Values)>& merge) const {
    for (const polder::Step& step : job_.pod().once())
      step.set(in_pod_, merge(collect(step, members(), give(step))));
  }

  Circle leaders() const { return {kEditor, job_.ranks(), job_.pod().size()}; }
  Circle members() const {
    return {job_.pod().first_rank(), job_.pod().first_rank() + job_.pod().size(), 1};
  }

  static Values collect(const polder::Step& step, const Circle& circle, Values own) {
    std::map<int, Values> parcels;
    if (step.rank() != circle.first) {
      if (step.rank() % circle.gap == 0) parcels[circle.first] = std::move(own);
      return swap(step, parcels, {});
    }
    return swap(step, parcels, circle.others(), std::move(own));
  }

  static Values spread(const polder::Step& step, const Circle& circle, const Values& values) {
    std::map<int, Values> parcels;
    if (step.rank() != circle.first)
      return swap(step, parcels, {&circle.first, step.rank() % circle.gap == 0 ? 1U : 0U});
    for (const int rank : circle.others()) parcels[rank];
    Values own;
    for (const T& value : values) {
      const int next = value.rank - value.rank % circle.gap;
      (next == circle.first ? own : parcels[next]).push_back(value);
    }
    swap(step, parcels, {});
    return own;
  }

  polder::Job& job_;
  polder::List<T> in_pod_;  // on its first worker, between the two supersteps
};

}  // namespace flood
