#include "stencil.hpp"

#include <malloc.h>
#include <pybind11/stl.h>

#include "polder/error.hpp"
#include "values.hpp"
#include "worker.hpp"

namespace polder::python {
namespace {

using Use = Slice::Use;
using Rule = std::optional<py::function>;

// NumPy makes and frees temporaries in each call of a kernel. If malloc gave their pages back each
// time, faults would take several times as long as the arithmetic.
void keep_freed_memory() {
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);  // the most that it allows
  ::mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

// Never destroyed. Saves hold a stencil for as long as it lives, which must not be up to the
// garbage collector, and a traceback may still show views of its memory.
class Stencil {
 public:
  Stencil(Worker& worker, std::string_view name, const Indices& extents, Index reach,
          double cell_time_ns, std::optional<Index> exchange_every, bool threads, int access,
          std::vector<bool> periodic)
      : worker_(worker), form_{extents.size(), reach} {
    const StencilOptions options{std::chrono::duration<double, std::nano>(cell_time_ns),
                                 exchange_every, threads, static_cast<Access>(access),
                                 std::move(periodic)};
    const bool is_a_box = !extents.empty() && extents.size() <= 3;  // or the core refuses it
    const Box<3> grid = is_a_box ? widen({Indices(extents.size()), extents}) : Box<3>{};
    core_ = core::Stencil::declare(worker.core(), name, extents.size(), grid, reach, options);
    keep_freed_memory();
  }

  std::size_t add_field(int kind, const py::array& outside, const Rule& load, std::string name) {
    const core::Bytes bytes = bytes_of(outside);
    core::FieldSpec spec{
        static_cast<core::FieldKind>(kind), {bytes.begin(), bytes.end()}, {}, std::move(name)};
    if (load) spec.load = with_slice(loaders_.emplace_back(*load), Use::kLoad);
    const std::size_t id = core_->add_field(std::move(spec));
    form_.fields.push_back({static_cast<core::FieldKind>(kind), outside.dtype()});
    return id;
  }

  std::size_t add_network(std::string name, const py::dtype& dtype,
                          const std::vector<Indices>& cells,
                          const std::vector<std::tuple<std::size_t, std::size_t, Index>>& links) {
    core::NetworkSpec spec{std::move(name), static_cast<std::size_t>(size_of(dtype))};
    for (const Indices& cell : cells) {
      if (cell.size() != form_.dimensions)
        throw py::value_error("a node's cell needs an index for each dimension");
      spec.cells.push_back(widen({cell, cell}).begin);
    }
    for (const auto& [from, to, delay] : links) spec.links.push_back({from, to, delay});
    const std::size_t id = core_->add_network(std::move(spec));
    form_.networks.push_back(dtype);
    return id;
  }

  std::uint32_t declare_as_array(std::size_t field, const py::dtype& dtype) {
    return static_cast<std::uint32_t>(core_->declare_as_array(field, element_of(dtype)));
  }

  std::shared_ptr<Slice> own(std::uint64_t step) {
    const core::RawSlice raw = core_->own(core::StepId{step});
    return worker_.own_slices.emplace_back(std::make_shared<Slice>(form_, raw, Use::kOwn));
  }

  void advance(Index steps, const py::function& kernel, const Rule& rests, const Rule& prepare,
               const Rule& watches, const Rule& watch, const Rule& settle, const std::string& file,
               std::uint32_t line, const py::object& guard) {
    core::RawRules rules{.kernel = with_slice(kernel, Use::kKernel), .has_checked_views = true};
    if (rests) rules.rests = with_slice(*rests, Use::kRests);
    if (watch) rules.watch = with_slice(*watch, Use::kWatch);
    if (watches) {
      rules.watches = [&](Index step) {
        const py::gil_scoped_acquire lock;
        return (*watches)(step).cast<bool>();
      };
    }
    if (prepare) {
      rules.prepare = [&](const Box<3>& cells, Index first, Index end) {
        const py::gil_scoped_acquire lock;
        const py::object boxes = (*prepare)(slices_of(cells, form_.dimensions), first, end);
        std::vector<Box<3>> stirred;
        for (const py::handle box : boxes) stirred.push_back(widen(box.cast<Corners>()));
        return stirred;
      };
    }
    if (settle) {
      rules.settle = [&](core::Iteration at) {
        const py::gil_scoped_acquire lock;
        (*settle)(static_cast<std::uint64_t>(at.step), at.number);
        worker_.retire_own_slices();
      };
    }
    worker_.end_left_loops();
    worker_.retire_own_slices();
    if (!worker_.views.retire_all()) worker_.refuse_survivor();
    worker_.variables.run_callbacks({file, line}, guard, core::is_on_way_back_in(worker_.core()),
                                    [&] {
                                      const py::gil_scoped_release unlock;
                                      core_->advance(steps, rules, {file, line});
                                    });
  }

  void keep(std::uint64_t step) { core_->keep(core::StepId{step}); }

  void revert(std::uint64_t step) {
    worker_.retire_own_slices();  // the cells may move
    core_->revert(core::StepId{step});
  }

 private:
  // Any thread may call the result. Its value is whether `function` returned True.
  std::function<bool(const core::RawSlice&)> with_slice(py::handle function, Use use) const {
    return [this, function, use](const core::RawSlice& raw) {
      const py::gil_scoped_acquire lock;
      const auto slice = std::make_shared<Slice>(form_, raw, use);
      bool result = false;
      try {
        result = function(slice).ptr() == Py_True;
      } catch (...) {
        slice->expire();
        throw;
      }
      if (!slice->expire()) {
        throw UsageError(
            "a slice of a view outlived its callback, in a list or an attribute. Keep a copy() "
            "instead");
      }
      if (use == Use::kKernel && !slice->has_written_all_fields()) {
        throw UsageError("a kernel must write every field of its stencil, at every step");
      }
      return result;
    };
  }

  Worker& worker_;
  StencilForm form_;
  std::vector<py::function> loaders_;
  std::shared_ptr<core::Stencil> core_;
};

}  // namespace

void bind_stencil(py::module_& module) {
  py::class_<Slice, std::shared_ptr<Slice>>(module, "Slice")
      .def("box", &Slice::box)
      .def("owned", &Slice::owned)
      .def("step", &Slice::step)
      .def("read", &Slice::read)
      .def("write", &Slice::write)
      .def("update", &Slice::update)
      .def("nodes", &Slice::nodes)
      .def("value", &Slice::value)
      .def("heard", &Slice::heard)
      .def("set", &Slice::set);
  py::class_<Stencil, std::unique_ptr<Stencil, py::nodelete>>(module, "Stencil")
      .def(py::init<Worker&, std::string_view, const Indices&, Index, double, std::optional<Index>,
                    bool, int, std::vector<bool>>(),
           py::keep_alive<1, 2>())
      .def("add_field", &Stencil::add_field)
      .def("add_network", &Stencil::add_network)
      .def("declare_as_array", &Stencil::declare_as_array)
      .def("own", &Stencil::own)
      .def("advance", &Stencil::advance)
      .def("keep", &Stencil::keep)
      .def("revert", &Stencil::revert);
}

}  // namespace polder::python
