#pragma once

#include <chrono>
#include <future>

#include "cluster/fields.hpp"
#include "core/rehearsal.hpp"

namespace flood {

// Tells people when a forecast will finish. A flood that spreads slows its run down, so the editor
// rehearses it on a thread of its own, for which no step waits. See journal/flood-deadline.md.
class Deadline {
 public:
  Deadline(polder::Job& job, const Problem& problem, const Fields& fields);  // a declaration
  ~Deadline() { stop_.request_stop(); }
  Deadline(const Deadline&) = delete;
  Deadline& operator=(const Deadline&) = delete;

  int cores() const { return cores_; }

  // Once the fields have their first water, and the problem its feeds. It stands outside all loops.
  void begin();

  // Now and then, in a superstep of the job that has no inner loop.
  void look(const polder::Step& step);

  // The share of the work also counts the steps from `standing` to `reached`, which await a review.
  void show(double standing, double reached);

 private:
  using Timer = std::chrono::steady_clock;

  void start_rehearsal(const std::vector<Patch>& patches);
  void tell_alone(double time, double share);

  polder::Job& job_;
  const Problem& problem_;
  const Fields& fields_;
  int cores_;
  EditorMail<Patch> mail_;
  // On the editor. The first is saved only until the second has been found from it.
  polder::List<Patch> patches_;
  polder::List<Workload> saved_workload_;
  polder::State<std::int32_t> is_rehearsing_;

  std::optional<Workload> workload_;
  std::stop_source stop_;
  std::future<Workload> rehearsal_;

  // Of a process that has no `polder run` to speak for it.
  struct Mark {
    Timer::time_point when;
    double time = 0;
  };
  std::optional<Mark> mark_;
  Timer::time_point began_ = Timer::now();
};

}  // namespace flood
