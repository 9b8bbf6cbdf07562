#pragma once

#include <pybind11/numpy.h>

#include <vector>

#include "polder/core.hpp"

namespace polder::python {

namespace py = pybind11;

// The NumPy arrays that point into Polder's memory. They are plain arrays, so they cost a stencil
// nothing, and NumPy checks no clock. Instead each expires when its time is up.
class Views {
 public:
  py::array wrap(const core::RawView& raw, std::size_t dimensions, const py::dtype& dtype,
                 bool writable);

  // One that has no clock, and lasts until retire_all().
  py::array wrap(const py::dtype& dtype, std::vector<py::ssize_t> shape,
                 std::vector<py::ssize_t> strides, std::byte* first, bool writable);

  // Ends the views, and the slices and wrappers of them that variables hold. Returns false if one
  // of those lives on somewhere else.
  bool retire_all();
  // Gives each record that was taken from a view a copy. Call it before a boundary changes them.
  void keep_records() const;
  bool retire_expired() { return taken_.empty() || *clock_ == taken_at_ || retire_all(); }

 private:
  struct Taken {
    py::array anchor;  // NumPy makes it the base of `view` and of every slice, so it counts them
    py::array view;
    std::span<const std::byte> memory;
  };

  void find_wrappers();
  bool is_view(const PyObject* object) const;
  bool holds(const void* address) const;
  void retire_among(const py::object& variables) const;
  bool any_left() const;

  std::vector<Taken> taken_;
  std::vector<py::weakref> wrappers_;  // which hold a view itself, and a pointer of their own
  const std::uint64_t* clock_ = nullptr;
  std::uint64_t taken_at_ = 0;
};

}  // namespace polder::python
