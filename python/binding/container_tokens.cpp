#include "container_tokens.hpp"

#include <unordered_map>
#include <utility>

#include "holding.hpp"

namespace polder::python {
namespace {

namespace py = pybind11;

// Of living containers. Some end only after static destructors have run.
auto& tokens = *new std::unordered_map<PyObject*, ContainerToken*>;
PyTypeObject* token_type = nullptr;
PyInterpreterState* interpreter = nullptr;  // others may have locks of their own

template <PyTypeObject* kType>
destructor own_deallocator = nullptr;

void note_end(PyObject* container) {
  if (PyInterpreterState_Get() != interpreter) return;
  if (const auto known = tokens.extract(container)) known.mapped()->has_ended = true;
}

void deallocate_cell(PyObject* cell) {
  note_end(cell);
  own_deallocator<&PyCell_Type>(cell);
}

// The trashcan bounds the recursion through nested containers. Only a type's present deallocator
// may use it.
template <PyTypeObject* kType>
void deallocate(PyObject* container) {
  note_end(container);
  PyObject_GC_UnTrack(container);
  Py_TRASHCAN_BEGIN(container, deallocate<kType>);
  own_deallocator<kType>(container);
  Py_TRASHCAN_END;
}

void deallocate_token(PyObject* self) {
  const auto& token = *reinterpret_cast<ContainerToken*>(self);
  if (!token.has_ended) tokens.erase(token.container);
  delete token.members;
  PyObject_Free(self);
  Py_DECREF(token_type);
}

void set_up() {
  std::array<PyType_Slot, 2> slots{{{Py_tp_dealloc, reinterpret_cast<void*>(deallocate_token)}}};
  PyType_Spec spec{"polder.Ended", sizeof(ContainerToken), 0, Py_TPFLAGS_DEFAULT, slots.data()};
  token_type = reinterpret_cast<PyTypeObject*>(PyType_FromSpec(&spec));
  interpreter = PyInterpreterState_Get();
  own_deallocator<& PyList_Type> = std::exchange(PyList_Type.tp_dealloc, deallocate<&PyList_Type>);
  own_deallocator<& PyDict_Type> = std::exchange(PyDict_Type.tp_dealloc, deallocate<&PyDict_Type>);
  own_deallocator<& PyTuple_Type> =
      std::exchange(PyTuple_Type.tp_dealloc, deallocate<&PyTuple_Type>);
  own_deallocator<& PyCell_Type> = std::exchange(PyCell_Type.tp_dealloc, deallocate_cell);
}

}  // namespace

bool ContainerToken::lives() const {
  if (has_ended || Py_REFCNT(container) == 0) return false;
  for (std::size_t at = 0; members != nullptr && at < members->size(); ++at) {
    const Member& member = (*members)[at];
    if (PyTuple_GET_ITEM(container, at) != (member.token ? resolved(member.token) : member.address))
      return false;
  }
  return true;
}

py::object token_for_container(py::handle container, std::vector<Member> members) {
  if (token_type == nullptr) set_up();
  if (const auto known = tokens.find(container.ptr()); known != tokens.end()) {
    if (known->second->lives()) return py::reinterpret_borrow<py::object>(&known->second->head);
    note_end(container.ptr());
  }
  ContainerToken* const token = PyObject_New(ContainerToken, token_type);
  if (token == nullptr) throw py::error_already_set();
  token->container = container.ptr();
  token->has_ended = false;
  token->members = members.empty() ? nullptr : new std::vector(std::move(members));
  tokens[container.ptr()] = token;
  return py::reinterpret_steal<py::object>(&token->head);
}

const ContainerToken* as_container_token(py::handle held) {
  return Py_IS_TYPE(held.ptr(), token_type) ? reinterpret_cast<ContainerToken*>(held.ptr())
                                            : nullptr;
}

}  // namespace polder::python
