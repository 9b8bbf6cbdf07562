// What the program's variables reach at one moment: each object, with its parts. It copies no
// object, so it is quick, and two of them tell what has changed in between.
#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <span>
#include <vector>

#include "object_kinds.hpp"
#include "write_watch.hpp"

namespace polder::python {

// Some references, or their tokens. Surveys share them for as long as they stay the same, or only
// grow.
class Parts {
 public:
  Parts() = default;
  Parts(std::span<PyObject* const> now, const Parts* before, ObjectKinds& kinds,
        bool may_be_temporary);

  std::span<PyObject* const> all() const;
  std::span<const std::uint32_t> followed() const;  // the places of those that are no mere values
  bool operator==(const Parts& other) const;

 private:
  struct Store;
  std::shared_ptr<Store> store_;
  std::size_t count_ = 0;
  std::size_t followed_ = 0;
};

class Survey {
 public:
  struct Entry {
    py::object object;  // or its token. Of a frame, its code
    py::object type;
    Kind kind = Kind::kOpaque;
    Parts items;       // of a dict, each key and then its value
    Parts attributes;  // each name and then its value
    std::uint64_t digest = 0;
    std::size_t bytes = 0;  // that `digest` covers
    py::object content;     // a copy of those, if a save may need it
    py::object form;        // an array's shape, dtype, strides and writeability, or a set's layout
    std::uint64_t form_digest = 0;
    const void* names = nullptr;  // its `__dict__`
    std::size_t finder = 0;       // the entry through which it was reached, counted from 1
    bool rests = false;           // so that a quick survey leaves it out

    std::span<const std::byte> own_cells() const;  // of an array that holds nothing else
    bool is_like(const Entry& other) const;
    bool has_form_of(const Entry& other) const;
  };

  // A quick one takes the resting entries of a `full` one on trust. It finds what `lively` objects
  // reach, even through those. With `writes`, it trusts only read-only and unwritten arrays.
  Survey(ObjectKinds& kinds, const Survey* last, std::shared_ptr<const Survey> full = {},
         std::span<const py::object> lively = {}, const WriteWatch* writes = nullptr);

  const Entry* find(py::handle object) const;
  const Survey* trusted() const { return full_.get(); }
  std::vector<py::handle> doubtful() const;  // what it took on trust, and was then found changed
  // Each object whose `__dict__` the program also holds as a dict, with that dict.
  std::vector<std::pair<py::handle, py::handle>> shared_names() const;

  std::vector<Entry> frames;  // from the outside in. The item of each is its module's names
  std::vector<Entry> entries;
  std::vector<py::object> woken;  // resting objects that a later survey found changed

 private:
  class Walker;
  const Entry* find_own(py::handle object) const;

  std::vector<std::uint32_t> table_;  // open addressing, by address. Entries count from 1
  std::shared_ptr<const Survey> full_;
};

void bind_survey(py::module_& module);

}  // namespace polder::python
