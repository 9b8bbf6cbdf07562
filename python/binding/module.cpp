// polder._core: core::Worker, call for call. The package's Python modules give it types.
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "code_files.hpp"
#include "holding.hpp"
#include "loop.hpp"
#include "polder/binding.hpp"
#include "polder/error.hpp"
#include "polder/pages.hpp"
#include "polder/zarr.hpp"
#include "sets.hpp"
#include "stencil.hpp"
#include "streams.hpp"
#include "values.hpp"
#include "worker.hpp"

namespace polder::python {
namespace {

using core::ArrayId;
using core::MailboxId;
using core::StateId;
using core::StepId;
using Cut = std::pair<Corners, std::vector<Indices>>;  // a layout
using Points = py::array_t<Index, py::array::c_style>;

// NumPy's own texts differ between its releases.
std::string describe(const py::dtype& dtype) {
  if (const py::object base = dtype.attr("base"); !base.is(dtype))
    return describe(base) + std::string(py::str(dtype.attr("shape")));
  if (!has_fields(dtype)) return py::str(dtype.attr("str"));
  std::string text = "{";
  for (const py::handle name : dtype.attr("names")) {
    const py::tuple field = dtype.attr("fields")[name];
    text += name.cast<std::string>() + '@' + std::to_string(field[1].cast<std::size_t>()) +
            describe(field[0].cast<py::dtype>()) + ',';
  }
  return text + '}';
}

// Of what `self` is about to declare.
core::Element element_of(Worker& self, const py::dtype& dtype) {
  core::describe_next_element(self.core(), describe(dtype));
  return python::element_of(dtype);
}

Layout<3> widen_layout(const Cut& given, std::size_t dimensions) {
  const auto& [bounds, cuts] = given;
  Layout<3> layout{widen(bounds)};
  if (bounds.first.size() != dimensions || (!cuts.empty() && cuts.size() != dimensions)) {
    throw py::value_error("bounds and cuts need one entry for each dimension");
  }
  std::ranges::copy(cuts, layout.cuts.end() - dimensions);
  return layout;
}

py::tuple slices_of(Worker& worker, std::uint32_t array, const Box<3>& box) {
  return python::slices_of(box, worker.core().info(ArrayId{array}).dimensions);
}

std::span<std::byte> room_in(py::array& out) {
  return {static_cast<std::byte*>(out.mutable_data()), bytes_of(out).size()};
}

std::span<const Index> indices_in(const Points& points) {
  return {points.data(), static_cast<std::size_t>(points.size())};
}

py::bytearray copy_of(core::Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void bind_declarations(py::class_<Worker>& type) {
  using End = std::tuple<std::uint32_t, int, Corners>;
  type.def("declare_array", [](Worker& self, std::string name, const py::dtype& dtype, bool per_pod,
                               const std::vector<Cut>& layouts, const Corners& halo,
                               const std::vector<bool>& periodic, int access) {
    const std::size_t dimensions = layouts.at(0).first.first.size();
    const auto layout_of = [&](int pod) { return widen_layout(layouts.at(pod), dimensions); };
    const ArrayOptions options{{halo.first, halo.second, periodic}, static_cast<Access>(access)};
    return static_cast<std::uint32_t>(self.core().declare_array(
        {std::move(name), element_of(self, dtype), dimensions, per_pod, layout_of, options}));
  });
  type.def("declare_transfer", [](Worker& self, int level, const End& from, const End& to) {
    const auto end_of = [](const End& end) {
      const auto& [array, pod, box] = end;
      return core::TransferEnd{ArrayId{array}, pod, widen(box)};
    };
    self.core().declare_transfer(level, end_of(from), end_of(to));
  });
  type.def("declare_state", [](Worker& self, std::string_view name, const py::array& initial) {
    return static_cast<std::uint32_t>(
        self.core().declare_state(name, element_of(self, initial.dtype()), bytes_of(initial)));
  });
  type.def("declare_mailbox",
           [](Worker& self, std::string_view name, const py::dtype& dtype, int access) {
             return static_cast<std::uint32_t>(self.core().declare_mailbox(
                 name, element_of(self, dtype), static_cast<Access>(access)));
           });
  type.def("declare_ghosts",
           [](Worker& self, std::string_view name, std::uint32_t array, const Points& points) {
             self.end_left_loops();
             self.variables.note_inner_loop();
             return static_cast<std::uint32_t>(
                 self.core().declare_ghosts(name, ArrayId{array}, indices_in(points), {"ghosts"}));
           });
  type.def("declare_input",
           [](Worker& self, const std::string& path) { self.core().declare_input(path); });
}

void bind_control(py::class_<Worker>& type) {
  type.def("rank", [](Worker& self) { return self.core().rank(); });
  type.def("shape", [](Worker& self) {
    return std::vector(self.core().shape().begin(), self.core().shape().end());
  });
  type.def("group_size", [](Worker& self, int level) { return self.core().group_size(level); });
  type.def("arrive_with", [](Worker& self, std::uint64_t step, std::uint32_t array,
                             const std::vector<Corners>& boxes) {
    std::vector<Box<3>> wide;
    std::ranges::transform(boxes, std::back_inserter(wide), widen);
    self.core().arrive_with(StepId{step}, ArrayId{array}, wide);
    self.retire_views();
  });
  type.def("arrive", [](Worker& self, std::uint64_t step) {
    self.core().arrive(StepId{step});
    self.retire_views();
  });
  type.def("wait", [](Worker& self, std::uint64_t step) {
    self.views.keep_records();
    self.core().wait(StepId{step});
    self.retire_views();
  });
  type.def("end_loop",
           [](Worker& self, std::uint64_t step) { self.core().end_loop(StepId{step}); });
  type.def("finish", [](Worker& self) { self.core().finish(); });
  type.def("fail", [](Worker& self, std::string_view message) { self.job->fail(message); });
  type.def("report_error", [](Worker& self, std::string_view message) {
    polder::core::report_error(self.core(), message);
  });
  type.def("print", [](Worker& self, std::uint64_t step, std::string_view line) {
    self.core().print(StepId{step}, line);
  });
  type.def_static("publish", [](const std::string& path) { core::publish(path.c_str()); });
  type.def("asked_to_finish", [](Worker& self, std::uint64_t step) {
    return self.core().asked_to_finish(StepId{step});
  });
  type.def("show_progress",
           [](Worker& self, double now, double end, std::string_view unit, double start) {
             self.core().show_progress(now, end, unit, start, {});
           });
}

void bind_arrays(py::class_<Worker>& type) {
  type.def("bounds", [](Worker& self, std::uint32_t array) {
    return slices_of(self, array, self.core().bounds(ArrayId{array}));
  });
  type.def("tile", [](Worker& self, std::uint32_t array, int rank) {
    return slices_of(self, array, self.core().tile(ArrayId{array}, rank));
  });
  type.def("owner", [](Worker& self, std::uint32_t array, const Indices& point) {
    return self.core().owner(ArrayId{array}, widen({point, point}).begin);
  });
  type.def("relayout",
           [](Worker& self, std::uint64_t step, std::uint32_t array, const py::function& layout) {
             const std::size_t dimensions = self.core().info(ArrayId{array}).dimensions;
             self.core().relayout(StepId{step}, ArrayId{array}, [&](int pod) {
               return widen_layout(layout(pod).cast<Cut>(), dimensions);
             });
           });
  type.def("view", [](Worker& self, std::uint64_t step, std::uint32_t id, const py::dtype& dtype,
                      int mode, const std::optional<std::vector<Corners>>& boxes) {
    const ArrayId array{id};
    const bool writable = static_cast<core::ViewMode>(mode) != core::ViewMode::kRead;
    std::vector<Box<3>> wide;
    if (boxes) {
      std::ranges::transform(*boxes, std::back_inserter(wide), widen);
    } else if (writable) {
      wide.push_back(self.core().tile(array, self.core().rank()));
    }
    const auto raw = self.core().view(StepId{step}, array, static_cast<core::ViewMode>(mode), wide);
    return self.views.wrap(raw, self.core().info(array).dimensions, dtype, writable);
  });
  type.def("gather", [](Worker& self, std::uint64_t step, std::uint32_t array, const Points& points,
                        py::array out) {
    self.core().gather(StepId{step}, ArrayId{array}, indices_in(points), room_in(out));
  });
  type.def("scatter", [](Worker& self, std::uint64_t step, std::uint32_t array, int operation,
                         const Points& points, const py::array& values) {
    self.core().scatter(StepId{step}, ArrayId{array}, static_cast<core::Operation>(operation),
                        indices_in(points), bytes_of(values));
  });
  type.def("read_box", [](Worker& self, std::uint64_t step, std::uint32_t array, const Corners& box,
                          py::array out) {
    self.core().read_box(StepId{step}, ArrayId{array}, widen(box), room_in(out));
  });
  type.def("write_box", [](Worker& self, std::uint64_t step, std::uint32_t array, int operation,
                           const Corners& box, const py::array& values) {
    self.core().write_box(StepId{step}, ArrayId{array}, static_cast<core::Operation>(operation),
                          widen(box), bytes_of(values));
  });
}

void bind_states(py::class_<Worker>& type) {
  type.def("get_state", [](Worker& self, std::uint64_t step, std::uint32_t state) {
    return copy_of(self.core().get_state(StepId{step}, StateId{state}));
  });
  type.def("set_state", [](Worker& self, std::uint64_t step, std::uint32_t state,
                           const py::array& values, bool append) {
    self.core().set_state(StepId{step}, StateId{state}, bytes_of(values), append);
  });
  const auto reduction = [](auto call) {
    return [call](Worker& self, std::uint64_t step, std::uint32_t state, int operation,
                  const py::array& values) {
      (self.core().*call)(StepId{step}, StateId{state}, static_cast<core::Operation>(operation),
                          bytes_of(values));
    };
  };
  type.def("reduce", reduction(&core::Worker::reduce));
  type.def("reduce_each", reduction(&core::Worker::reduce_each));
  type.def("reduce_before", reduction(&core::Worker::reduce_before));
  type.def("find_place", [](Worker& self, std::uint64_t step, std::uint32_t state, int operation,
                            const py::array& values, Index first) {
    self.core().find_place(StepId{step}, StateId{state}, static_cast<core::Operation>(operation),
                           python::element_of(values.dtype()).type, bytes_of(values), first);
  });
  type.def("fetch", [](Worker& self, std::uint64_t step, std::uint32_t state, std::uint32_t array,
                       const Points& points) {
    self.core().fetch(StepId{step}, StateId{state}, ArrayId{array}, indices_in(points));
  });
  type.def("broadcast", [](Worker& self, std::uint64_t step, std::uint32_t state,
                           const py::array& values, int root) {
    self.core().broadcast(StepId{step}, StateId{state}, bytes_of(values), root);
  });
  type.def("all_gather",
           [](Worker& self, std::uint64_t step, std::uint32_t state, const py::array& values) {
             self.core().all_gather(StepId{step}, StateId{state}, bytes_of(values));
           });
  type.def("send", [](Worker& self, std::uint64_t step, std::uint32_t mailbox, int rank,
                      const py::array& values) {
    self.core().send(StepId{step}, MailboxId{mailbox}, rank, bytes_of(values));
  });
  type.def("observe", [](Worker& self, std::uint64_t step, const py::function& look) {
    const auto look_once = [&] {
      const py::array values = look();
      const core::Bytes bytes = bytes_of(values);
      return std::vector(bytes.begin(), bytes.end());
    };
    return copy_of(self.core().observe(StepId{step}, look_once, 0));
  });
  type.def("receive", [](Worker& self, std::uint64_t step, std::uint32_t mailbox) {
    py::list runs;
    for (const core::Packet& packet : self.core().receive(StepId{step}, MailboxId{mailbox})) {
      py::array bytes = py::array_t<std::uint8_t>({packet.bytes()}, {1});
      packet.copy_to(room_in(bytes).data());
      runs.append(py::make_tuple(packet.rank, bytes));
    }
    return runs;
  });
}

void bind_zarr(py::module_& module) {
  module.def("read_zarr",
             [](Worker& worker, std::uint32_t array, const std::string& dtype,
                const std::string& path, std::optional<Index> frame, bool fill, bool as_stored) {
               zarr::read(*worker.job, ArrayId{array}, dtype, path, {frame, fill, as_stored});
             });
  py::class_<zarr::Output>(module, "ZarrOutput")
      .def(py::init([](Worker& worker, std::uint32_t array, const std::string& dtype,
                       const std::string& store, const std::vector<std::string>& dimensions) {
        return zarr::Output(*worker.job, ArrayId{array}, dtype, store, dimensions);
      }))
      .def("write", [](const zarr::Output& self, Worker& worker) {
        worker.end_left_loops();
        worker.variables.note_inner_loop();
        self.write();
        worker.retire_views();
      });
}

}  // namespace

PYBIND11_MODULE(_core, module) {
  polder::core::read_kinds = polder::core::kAllReadKinds;
  polder::core::flush_before_saves(flush_files);
  polder::core::look_for_libraries_by(find_libraries);
  report_code_files();
  py::register_exception<UsageError>(module, "Error", PyExc_RuntimeError);
  py::class_<Worker> worker(module, "Worker");
  worker.def(py::init<>());
  bind_declarations(worker);
  bind_control(worker);
  bind_arrays(worker);
  bind_states(worker);
  bind_zarr(module);
  bind_stencil(module);
  bind_loop(module);
  bind_survey(module);
  module.def("put_set", put_set);
  module.def("drop_overwritten", drop_overwritten);
  module.def("variables_of", variables_of);
  module.def("is_old_save_accepted", core::is_old_save_accepted);
}

}  // namespace polder::python
