// What the binding keeps beside a core::Worker.
#pragma once

#include <memory>
#include <utility>

#include "polder/binding.hpp"
#include "polder/error.hpp"
#include "polder/job.hpp"
#include "slice.hpp"
#include "variables.hpp"
#include "views.hpp"

namespace polder::python {

// An open loop whose iterator is not the one that its `for` statement holds.
struct WrappedLoop {
  py::object guard;
  core::StepId step{};
};

struct Worker {
  Worker() {
    core::keep_in_saves(job->untyped(), [this] {
      const py::gil_scoped_acquire lock;  // a stencil runs without it
      if (variables.is_at_boundary()) retire_views();
      try {
        return variables.save();
      } catch (const py::error_already_set& error) {
        throw UsageError(error.what());
      }
    });
  }

  core::Iteration end_superstep(core::StepId step, core::Ending ending) {
    views.keep_records();
    variables.begin_boundary(ending);
    const core::Iteration next = job->untyped().end_superstep(step, ending);
    retire_views();
    variables.end_boundary(next.step == core::StepId{});
    return next;
  }

  core::Worker& core() {
    if (!wrapped_loops.empty()) end_left_loops();
    return job->untyped();
  }

  // A variable may hold their iterators, which then learn nothing of being left.
  void end_left_loops() {
    while (!wrapped_loops.empty() &&
           wrapped_loops.back().guard.attr("has_been_left")().cast<bool>()) {
      if (!wrapped_loops.back().guard.attr("has_returned")().cast<bool>()) {
        job->fail(
            "this loop was left while a variable or a traceback still held its iterator, so its "
            "boundary was not passed. Write the loop and what wraps it in the `for` line, and "
            "catch exceptions inside its body");
      }
      const WrappedLoop left = std::move(wrapped_loops.back());
      wrapped_loops.pop_back();
      left.guard.attr("forget")();
      end_superstep(left.step, core::Ending::kJump);
    }
  }

  // Follows each call that may pass a boundary.
  void retire_views() {
    retire_own_slices();
    if (!views.retire_expired()) refuse_survivor();
  }

  void retire_own_slices() {
    for (const std::shared_ptr<Slice>& slice : std::exchange(own_slices, {})) {
      if (!slice->expire()) refuse_survivor();
    }
  }

  void refuse_survivor() const {
    job->fail(
        "a slice or wrapper of a view outlived the last superstep, in a list, an attribute or a "
        "return value. "
        "Keep a copy() instead");
  }

  // Never destroyed: that would finish the job, even after an exception.
  Job* job = new Job;
  Views views;
  std::vector<std::shared_ptr<Slice>> own_slices;  // of stencils, in this superstep
  std::vector<WrappedLoop> wrapped_loops;
  Variables variables{job->untyped()};
};

}  // namespace polder::python
