// What the binding keeps beside a core::Worker.
#pragma once

#include <memory>
#include <utility>

#include "polder/job.hpp"
#include "slice.hpp"
#include "views.hpp"

namespace polder::python {

// An open loop whose iterator is not the one that its `for` statement holds.
struct WrappedLoop {
  py::object guard;
  core::StepId step{};
};

struct Worker {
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
      views.keep_records();
      job->untyped().end_superstep(left.step, core::Ending::kJump);
      left.guard.attr("forget")();
      retire_views();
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
};

}  // namespace polder::python
