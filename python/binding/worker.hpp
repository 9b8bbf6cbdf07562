// What the binding keeps beside a core::Worker.
#pragma once

#include <memory>
#include <utility>

#include "polder/job.hpp"
#include "slice.hpp"
#include "views.hpp"

namespace polder::python {

struct Worker {
  core::Worker& core() const { return job->untyped(); }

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
};

}  // namespace polder::python
