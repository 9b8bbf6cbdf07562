#include "sets.hpp"

#include <algorithm>
#include <span>

namespace polder::python {
namespace {

namespace py = pybind11;

// A layout is the table's mask, the place of the last pop(), and each used slot with its hash.
constexpr std::size_t kHead = 2;
constexpr Py_hash_t kRemoved = -1;

PySetObject& body_of(py::handle set) { return *reinterpret_cast<PySetObject*>(set.ptr()); }

// What a slot holds once its member has been removed. Its references are not counted.
PyObject* removed_key() {
  static PyObject* const key = [] {
    py::set probe;
    probe.add(0);
    probe.attr("remove")(0);
    return body_of(probe).table[0].key;
  }();
  return key;
}

bool fits(std::span<const Py_ssize_t> layout, const py::list& members) {
  std::size_t count = 0;
  for (std::size_t at = kHead; at < layout.size(); at += 2) {
    if (layout[at + 1] == kRemoved) continue;
    if (count == members.size() || py::hash(members[count++]) != layout[at + 1]) return false;
  }
  return !layout.empty() && count == members.size();
}

void lay_out(py::handle set, std::span<const Py_ssize_t> layout, std::span<PyObject*> members) {
  PySet_Type.tp_clear(set.ptr());
  PySetObject& body = body_of(set);
  if (layout[0] >= PySet_MINSIZE) {
    void* const table = PyMem_Calloc(layout[0] + 1, sizeof(setentry));
    if (table == nullptr) throw std::bad_alloc();
    body.table = static_cast<setentry*>(table);
  }
  body.mask = layout[0];
  body.finger = layout[1];
  body.hash = -1;
  for (std::size_t at = kHead; at < layout.size(); at += 2, ++body.fill) {
    const Py_hash_t hash = layout[at + 1];
    PyObject* const key = hash == kRemoved ? removed_key() : Py_NewRef(members[body.used++]);
    body.table[layout[at]] = {key, hash};
  }
}

}  // namespace

std::vector<Py_ssize_t> read_set(py::handle set, std::vector<PyObject*>& members) {
  const PySetObject& body = body_of(set);
  std::vector<Py_ssize_t> layout{body.mask, body.finger};
  for (Py_ssize_t slot = 0; slot <= body.mask; ++slot) {
    const setentry& entry = body.table[slot];
    if (entry.key == nullptr) continue;
    layout.insert(layout.end(), {slot, entry.hash});
    if (entry.hash != kRemoved) members.push_back(entry.key);
  }
  return layout;
}

void put_set(py::handle set, const py::list& members, const py::bytes& layout) {
  if (!PyAnySet_Check(set.ptr())) throw py::type_error("not a set");
  const std::string_view bytes = layout;
  std::vector<Py_ssize_t> words(bytes.size() / sizeof(Py_ssize_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(words.data()));
  if (fits(words, members))
    return lay_out(set, words, {PySequence_Fast_ITEMS(members.ptr()), members.size()});
  const py::set fresh(members);
  std::vector<PyObject*> ordered;
  words = read_set(fresh, ordered);
  lay_out(set, words, ordered);
}

}  // namespace polder::python
