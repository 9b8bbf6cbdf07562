#include "loop.hpp"

#include <pybind11/stl.h>

#include "polder/error.hpp"
#include "worker.hpp"

namespace polder::python {
namespace {

using core::StepId;

// The iterator of a `for` statement, which drops it at `break`, at `return` and at an exception.
// Its `guard` is a LoopGuard of loop_guard.py.
class Loop {
 public:
  Loop(Worker& worker, int level, Index count, std::string file, std::uint32_t line,
       py::function make_step, py::object guard)
      : worker_(worker),
        level_(level),
        count_(count),
        file_(std::move(file)),
        line_(line),
        make_step_(std::move(make_step)),
        guard_(std::move(guard)) {}

  py::object guard() const { return guard_; }

  // Null at the end.
  py::object next() {
    const bool opens = !std::exchange(opened_, true);
    const StepId ending = end_step();
    if (!opens && ending == StepId{}) return {};
    if (opens || is_wrapped_) is_wrapped_ = guard_.attr("advancing")().cast<bool>();
    worker_.end_left_loops();
    const core::Iteration iteration =
        opens ? open() : worker_.end_superstep(ending, core::Ending::kNext);
    step_ = iteration.step;
    if (is_wrapped_ && step_ != StepId{}) worker_.wrapped_loops.push_back({guard_, step_});
    if (step_ == StepId{}) {
      guard_.attr("forget")();  // the frame, which may hold this
      return {};
    }
    return make_step_(static_cast<std::uint64_t>(step_), iteration.number);
  }

  void drop() noexcept {
    const StepId step = end_step();
    if (step == StepId{}) return;
    core::Worker& core = worker_.job->untyped();
    const bool is_raising = PyErr_Occurred() != nullptr;
    if (is_raising && PyErr_ExceptionMatches(PyExc_GeneratorExit) == 0) return core.abandon(step);
    const py::error_scope pending;
    try {
      const auto ending = guard_.attr("ending")(is_raising).cast<std::optional<int>>();
      if (!ending) return core.abandon(step);
      guard_.attr("forget")();
      worker_.end_superstep(step, static_cast<core::Ending>(*ending));
    } catch (const std::exception&) {
      core.abandon(step);  // unless it has been reported. The next call raises an error
    }
  }

 private:
  core::Iteration open() {
    core::Worker& core = worker_.job->untyped();
    const bool is_on_way_back_in = core::is_on_way_back_in(core);
    worker_.views.keep_records();
    const core::Iteration first = core.open_loop(level_, count_, {file_, line_});
    worker_.retire_views();
    const bool has_superstep = first.step != StepId{};
    const bool may_jump =
        guard_.attr("opened")(has_superstep ? py::cast(first.number) : py::none()).cast<bool>();
    if (is_on_way_back_in && !has_superstep && count_ != 0 && may_jump)
      core::check_old_jump(core, {file_, line_});
    worker_.variables.open({file_, line_}, guard_, may_jump, has_superstep, is_on_way_back_in);
    return first;
  }

  StepId end_step() {
    const StepId step = std::exchange(step_, {});
    const auto is_this = [&](const WrappedLoop& loop) { return loop.step == step; };
    const bool has_ended = is_wrapped_ && std::erase_if(worker_.wrapped_loops, is_this) == 0;
    return has_ended ? StepId{} : step;
  }

  Worker& worker_;
  int level_;
  Index count_;
  std::string file_;
  std::uint32_t line_;
  py::function make_step_;
  py::object guard_;
  bool opened_ = false;
  bool is_wrapped_ = false;
  StepId step_{};
};

// pybind11 hides a pending exception from destructors, and ends an iteration by a C++ throw, which
// costs more than a superstep. So these two slots are filled by hand.
void set_loop_slots(PyHeapTypeObject* heap_type) {
  heap_type->ht_type.tp_iter = PyObject_SelfIter;
  heap_type->ht_type.tp_iternext = [](PyObject* self) -> PyObject* {
    try {
      return py::handle(self).cast<Loop&>().next().release().ptr();
    } catch (...) {
      py::detail::apply_exception_translators(
          py::detail::get_internals().registered_exception_translators);
      return nullptr;
    }
  };
  heap_type->ht_type.tp_dealloc = [](PyObject* self) {
    auto held = reinterpret_cast<py::detail::instance*>(self)->get_value_and_holder();
    if (held.holder_constructed()) held.value_ptr<Loop>()->drop();
    Py_TYPE(self)->tp_base->tp_dealloc(self);
  };
}

}  // namespace

void bind_loop(py::module_& module) {
  py::class_<Loop>(module, "Loop", py::custom_type_setup(set_loop_slots))
      .def(py::init<Worker&, int, Index, std::string, std::uint32_t, py::function, py::object>(),
           py::keep_alive<1, 2>())
      .def_property_readonly("guard", &Loop::guard);
}

}  // namespace polder::python
