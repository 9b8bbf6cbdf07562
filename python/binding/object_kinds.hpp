// How a Survey treats each type of object. polder/kinds.py decides, and this remembers.
#pragma once

#include <pybind11/pybind11.h>

#include <algorithm>
#include <span>
#include <unordered_map>
#include <utility>

#include "container_tokens.hpp"
#include "holding.hpp"

namespace polder::python {

namespace py = pybind11;

// As in polder/kinds.py. An object's attributes and slots come on top.
enum class Kind : std::uint8_t {
  kValue,     // never changes, and one is as good as its copy
  kOpaque,    // has an identity, and no state that is saved
  kPlain,     // the items of a list, a tuple, a dict, a set or a cell, if it is one
  kArray,     // of NumPy
  kAsked,     // the items that parts_of() gives
  kSampled,   // the same, but it is asked only when its own bytes have changed
  kFile,      // the same as kAsked, or its own bytes if it cannot tell its place
  kIterator,  // its own bytes, and whatever it refers to
  kPickled,   // the same as kAsked, and slow
  kFunction,
  kClass,
  kModule,
  kNames,  // a module's dict, whose items count as attributes
};

class ObjectKinds {
 public:
  struct Type {
    py::object held;  // so that no other gets its address
    Kind kind = Kind::kValue;
    py::object home;     // the names of the module that defines it, if that is the program's
    py::object unsaved;  // a set of attributes' names, or None
    py::dict slots;      // each name with its descriptor
    bool has_attributes = false;
    bool is_held_weakly = false;
  };

  const Type& type(PyTypeObject* type) {
    if (type != last_type_) last_ = &find(type);
    last_type_ = type;
    return *last_;
  }
  Kind of(py::handle object) { return type(Py_TYPE(object.ptr())).kind; }

  // The object, or its token.
  py::object hold(py::handle object) {
    if (!is_held_weakly(object.ptr())) return py::reinterpret_borrow<py::object>(object);
    if (!PyTuple_Check(object.ptr())) return token_for(object);
    std::vector<Member> members;
    for (PyObject* item : items_of(object.ptr())) {
      const bool has_token = !PyTuple_Check(item) && is_held_weakly(item);
      members.push_back({item, has_token ? token_for(item) : py::object()});
      if (members.size() == kMostMembers) break;
    }
    return token_for_container(object, std::move(members));
  }

  // Of a module with these names: whether it is the program's own, and whether its frames count.
  bool is_programs(py::handle names) { return module(names).is_programs; }
  bool has_variables(py::handle names) { return module(names).has_variables; }

  py::object call(const char* function, py::handle object) { return rules_.attr(function)(object); }
  py::object ask(const char* function, py::handle object) { return states_.attr(function)(object); }
  const py::tuple& hidden_roots() const { return hidden_roots_; }

  // The names of each, whether or not a variable leads to it.
  const py::tuple& programs_modules() {
    const Py_ssize_t imported = PyDict_Size(PyImport_GetModuleDict());
    if (std::exchange(imported_, imported) != imported)
      programs_modules_ = py::tuple(rules_.attr("programs_modules")().attr("values")());
    return programs_modules_;
  }

 private:
  struct Module {
    py::object held;
    bool is_programs = false;
    bool has_variables = false;
  };

  static constexpr std::size_t kMostMembers = 32;
  static constexpr int kDeepestTuple = 3;

  static std::span<PyObject* const> items_of(PyObject* tuple) {
    return {PySequence_Fast_ITEMS(tuple), static_cast<std::size_t>(PyTuple_GET_SIZE(tuple))};
  }

  // A tuple or a function only if it would keep such an object alive. Others may serve as keys.
  bool is_held_weakly(PyObject* object, int depth = 0) {
    if (!type(Py_TYPE(object)).is_held_weakly) return false;
    if (PyFunction_Check(object)) return PyFunction_GET_CLOSURE(object) != nullptr;
    if (!PyTuple_Check(object)) return true;
    return depth < kDeepestTuple && std::ranges::any_of(items_of(object), [&](PyObject* item) {
             return item != nullptr && is_held_weakly(item, depth + 1);
           });
  }

  const Type& find(PyTypeObject* type) {
    if (const auto known = types_.find(type); known != types_.end()) return known->second;
    const auto held = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(type));
    const auto kind = static_cast<Kind>(call("kind_of", held).cast<int>());
    return types_[type] = {held,
                           kind,
                           call("home_of", held),
                           call("unsaved_in", held),
                           call("slots_of", held),
                           call("has_attributes", held).cast<bool>(),
                           call("is_held_weakly", held).cast<bool>()};
  }

  const Module& module(py::handle names) {
    if (const auto known = modules_.find(names.ptr()); known != modules_.end())
      return known->second;
    return modules_[names.ptr()] = {py::reinterpret_borrow<py::object>(names),
                                    call("is_programs", names).cast<bool>(),
                                    call("has_variables", names).cast<bool>()};
  }

  py::module_ rules_ = py::module_::import("polder.kinds");
  py::module_ states_ = py::module_::import("polder.objects");
  py::tuple hidden_roots_ = rules_.attr("HIDDEN_ROOTS");
  py::tuple programs_modules_;
  Py_ssize_t imported_ = 0;  // modules of any kind, when those were listed
  std::unordered_map<PyTypeObject*, Type> types_;
  std::unordered_map<PyObject*, Module> modules_;
  PyTypeObject* last_type_ = nullptr;
  const Type* last_ = nullptr;
};

}  // namespace polder::python
