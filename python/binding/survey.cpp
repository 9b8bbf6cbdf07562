#include "survey.hpp"

#include <pybind11/numpy.h>
#include <pybind11/stl.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "dtypes.hpp"
#include "sets.hpp"

namespace polder::python {
namespace {

using Pointers = std::vector<PyObject*>;

py::object held(py::handle object) { return py::reinterpret_borrow<py::object>(object); }

template <class T>
PyObject* as_object(T* pointer) {
  return reinterpret_cast<PyObject*>(pointer);
}

py::object owned(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

std::uint64_t digest_of_body(py::handle object) {
  return XXH3_64bits(object.ptr() + 1, Py_TYPE(object.ptr())->tp_basicsize - sizeof(PyObject));
}

// Which names of a dict a survey reads.
enum class Names : std::uint8_t {
  kAll,
  kTexts,
  kAttributes,  // all but those with `__` in front, which are the interpreter's
  kVariables,   // all but those with `_` in front
};

bool is_among(Names names, PyObject* name) {
  if (names == Names::kAll) return true;
  if (!PyUnicode_Check(name)) return false;
  if (names == Names::kTexts) return true;
  const auto has_underscore = [&](Py_ssize_t at) {
    return at < PyUnicode_GET_LENGTH(name) && PyUnicode_READ_CHAR(name, at) == '_';
  };
  return !has_underscore(0) || (names == Names::kAttributes && !has_underscore(1));
}

std::size_t first_slot(py::handle object, std::size_t slots) {
  return (reinterpret_cast<std::uintptr_t>(address_of(object)) * 0x9e3779b97f4a7c15 >> 32) &
         (slots - 1);
}

std::uint64_t digest_of_form(const py::array& array) {
  const std::size_t size = array.ndim() * sizeof(py::ssize_t);
  const std::uint64_t seed =
      reinterpret_cast<std::uintptr_t>(array.dtype().ptr()) + (array.writeable() ? 1 : 0);
  return XXH3_64bits_withSeed(array.strides(), size,
                              XXH3_64bits_withSeed(array.shape(), size, seed));
}

bool is_untouched(const Survey::Entry& entry, const WriteWatch& writes) {
  const std::span cells = entry.own_cells();
  if (cells.empty()) return false;
  const auto array = py::reinterpret_borrow<py::array>(entry.object);
  if (digest_of_form(array) != entry.form_digest) return false;
  // A read-only array may have a view that is not. Its flag counts only where nothing else is
  // quick.
  if (cells.size() >= kLeastBytesForKernel && !(array.owndata() && writes.is_available()))
    return !array.writeable();
  return array.owndata() && writes.is_unwritten(cells);
}

}  // namespace

struct Parts::Store {
  Store() = default;
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store() { std::ranges::for_each(all, Py_DecRef); }

  Pointers all;
  std::vector<std::uint32_t> followed;
};

Parts::Parts(std::span<PyObject* const> now, const Parts* before, ObjectKinds& kinds,
             bool may_be_temporary) {
  const auto is_same = [](PyObject* kept, PyObject* part) {
    return kept == part || resolved(kept) == part;
  };
  if (now.empty()) return;
  if (before != nullptr && before->store_ && before->count_ <= now.size() &&
      (before->count_ == now.size() || before->count_ == before->store_->all.size()) &&
      std::ranges::equal(before->all(), now.first(before->count_), is_same)) {
    *this = *before;
    if (count_ == now.size()) return;
  } else {
    store_ = std::make_shared<Store>();
    store_->all.reserve(now.size());
  }
  // All are held before kinds.of() runs Python, during which another thread may change their owner.
  for (PyObject* part : now.subspan(count_)) store_->all.push_back(Py_NewRef(part));
  for (; count_ < store_->all.size(); ++count_) {
    PyObject*& part = store_->all[count_];
    if (kinds.of(part) == Kind::kValue) continue;
    store_->followed.push_back(count_);
    if (!may_be_temporary) Py_DecRef(std::exchange(part, kinds.hold(part).release().ptr()));
  }
  followed_ = store_->followed.size();
}

std::span<PyObject* const> Parts::all() const {
  return store_ ? std::span(store_->all).first(count_) : std::span<PyObject*>();
}

std::span<const std::uint32_t> Parts::followed() const {
  return store_ ? std::span(store_->followed).first(followed_) : std::span<std::uint32_t>();
}

// parts_of() makes its bytes anew each time.
bool Parts::operator==(const Parts& other) const {
  const auto is_same = [](PyObject* one, PyObject* two) {
    return one == two || (PyBytes_CheckExact(one) && PyBytes_CheckExact(two) &&
                          py::handle(one).equal(py::handle(two)));
  };
  return count_ == other.count_ &&
         (store_ == other.store_ || std::ranges::equal(all(), other.all(), is_same));
}

std::span<const std::byte> Survey::Entry::own_cells() const {
  if (kind != Kind::kArray || bytes == 0 || !items.all().empty() || !attributes.all().empty())
    return {};
  const auto array = py::reinterpret_borrow<py::array>(object);
  return {static_cast<const std::byte*>(array.data()), bytes};
}

// What a sampled object was asked for says more than its bytes, which count its uses too.
bool Survey::Entry::is_like(const Entry& other) const {
  if (!(items == other.items && attributes == other.attributes && has_form_of(other) &&
        type.is(other.type)))
    return false;
  const bool has_told = kind == Kind::kSampled ||
                        (kind == Kind::kFile && std::ranges::count(items.all(), Py_None) == 0);
  return has_told || digest == other.digest;
}

bool Survey::Entry::has_form_of(const Entry& other) const {
  return form.is(other.form) || (form && other.form && form.equal(other.form));
}

class Survey::Walker {
 public:
  Walker(Survey& survey, ObjectKinds& kinds, const Survey* last, const WriteWatch* writes)
      : survey_(survey), kinds_(kinds), last_(last), writes_(writes) {
    const std::size_t expected =
        last != nullptr ? std::min<std::size_t>(last->entries.size(), 100) : 0;
    survey.entries.reserve(expected + 8);
    survey.table_.resize(std::bit_ceil(2 * expected + 16));
    pointers_.reserve(256);
  }

  void add_frames() {
    std::vector<py::object> stack;
    for (py::object frame = held(as_object(PyEval_GetFrame())); frame;
         frame = py::reinterpret_steal<py::object>(
             as_object(PyFrame_GetBack(reinterpret_cast<PyFrameObject*>(frame.ptr()))))) {
      stack.push_back(frame);
    }
    for (auto frame = stack.rbegin(); frame != stack.rend(); ++frame) add_frame(*frame);
  }

  void add(py::handle kept, std::size_t finder, std::optional<Kind> kind = {}) {
    const py::object object = held(resolved(kept));
    std::vector<std::uint32_t>& table = survey_.table_;
    std::uint32_t& slot = slot_of(object);
    if (slot != 0) return;
    const Entry* trusted = survey_.full_ ? survey_.full_->find_own(object) : nullptr;
    if (trusted != nullptr && trusted->rests &&
        (writes_ == nullptr || is_untouched(*trusted, *writes_)))
      return;
    survey_.entries.push_back({.object = kinds_.hold(object),
                               .type = py::type::of(object),
                               .kind = kind ? *kind : kinds_.of(object),
                               .finder = finder});
    slot = survey_.entries.size();
    if (2 * survey_.entries.size() < table.size()) return;
    table.assign(4 * table.size(), 0);
    for (std::uint32_t number = 0; const Entry& entry : survey_.entries)
      slot_of(entry.object) = ++number;
  }

  void finish() {
    for (; done_ < survey_.entries.size(); ++done_) {
      Entry& entry = survey_.entries[done_];
      before_ = last_ != nullptr ? last_->find(entry.object) : nullptr;
      read(entry, held(resolved(entry.object)));
      if (before_ != nullptr && entry.bytes > 0 && entry.digest == before_->digest &&
          entry.form.is(before_->form))
        entry.content = before_->content;
      const bool leads_to_names = entry.kind == Kind::kFunction || entry.kind == Kind::kClass ||
                                  entry.kind == Kind::kModule;
      PyTypeObject* const type = reinterpret_cast<PyTypeObject*>(entry.type.ptr());
      const Parts items = entry.items;  // `entry` may move
      const Parts attributes = entry.attributes;
      if (leads_to_names && !items.all().empty() && items.all()[0] != Py_None)
        add(items.all()[0], done_ + 1, Kind::kNames);
      follow(items, done_ + 1);
      follow(attributes, done_ + 1);
      if (!kinds_.type(type).home.is_none()) add(as_object(type), done_ + 1);
    }
  }

 private:
  std::uint32_t& slot_of(py::handle object) {
    std::vector<std::uint32_t>& table = survey_.table_;
    std::size_t at = first_slot(object, table.size());
    while (table[at] != 0 && resolved(survey_.entries[table[at] - 1].object) != resolved(object))
      at = (at + 1) & (table.size() - 1);
    return table[at];
  }

  void follow(const Parts& parts, std::size_t finder) {
    for (const std::uint32_t at : parts.followed()) add(parts.all()[at], finder);
  }

  void add_frame(const py::object& frame) {
    static const py::handle kGlobals = PyUnicode_InternFromString("f_globals");
    const py::object names = frame.attr(kGlobals);
    if (!kinds_.has_variables(names)) return;
    const std::size_t depth = survey_.frames.size();
    before_ = last_ != nullptr && depth < last_->frames.size() ? &last_->frames[depth] : nullptr;
    Entry& entry = survey_.frames.emplace_back(
        Entry{owned(as_object(PyFrame_GetCode(reinterpret_cast<PyFrameObject*>(frame.ptr()))))});
    set_items(entry, {names.ptr()});
    const auto& code = *reinterpret_cast<PyCodeObject*>(entry.object.ptr());
    const bool may_wrap = (code.co_flags & CO_GENERATOR) != 0 ||
                          PyUnicode_CompareWithASCIIString(code.co_name, "__next__") == 0;
    const py::dict locals =
        may_wrap ? py::dict(kinds_.ask("wrappers_variables", frame)) : variables_of(frame);
    if (!locals.is(names)) read_attributes(entry, locals, Names::kVariables);
    add(names, 0, Kind::kNames);
    follow(entry.attributes, 0);
  }

  void read(Entry& entry, const py::object& object) {
    if (!entry.type.is(py::type::handle_of(object))) return;  // it has ended since it was found
    read_by_kind(entry, object.ptr());
    read_instance(entry, object.ptr());
  }

  void read_by_kind(Entry& entry, PyObject* object) {
    switch (entry.kind) {
      case Kind::kValue:
      case Kind::kOpaque:
        return;
      case Kind::kNames:
        return read_attributes(entry, object, Names::kVariables);
      case Kind::kModule:
        if (kinds_.is_programs(PyModule_GetDict(object)))
          set_items(entry, {PyModule_GetDict(object)});
        return;
      case Kind::kClass:
        return read_class(entry, reinterpret_cast<PyTypeObject*>(object));
      case Kind::kFunction:
        return read_function(entry, *reinterpret_cast<PyFunctionObject*>(object));
      case Kind::kArray:
        return read_array(entry);
      case Kind::kIterator:
        return read_iterator(entry);
      case Kind::kPickled:
      case Kind::kAsked:
        return ask(entry, object);
      case Kind::kFile:
      case Kind::kSampled:
        entry.digest = digest_of_body(object);
        if (entry.kind == Kind::kFile || before_ == nullptr || before_->digest != entry.digest)
          return ask(entry, object);
        entry.items = before_->items;
        return;
      case Kind::kPlain:
        return read_items(entry, object);
    }
  }

  void read_items(Entry& entry, PyObject* object) {
    if (PyList_Check(object) || PyTuple_Check(object)) {
      const auto size = static_cast<std::size_t>(PySequence_Fast_GET_SIZE(object));
      entry.items = parts({PySequence_Fast_ITEMS(object), size}, &Entry::items);
    } else if (PyDict_Check(object)) {
      entry.items = parts(pairs_of(object, Names::kAll), &Entry::items);
    } else if (PyCell_Check(object)) {
      set_items(entry, {PyCell_GET(object)});
    } else if (PyAnySet_Check(object)) {
      pointers_.clear();
      const std::vector<Py_ssize_t> layout = read_set(object, pointers_);
      entry.items = parts(pointers_, &Entry::items);
      const std::size_t size = std::span(layout).size_bytes();
      set_form(entry, XXH3_64bits(layout.data(), size),
               [&] { return py::bytes(reinterpret_cast<const char*>(layout.data()), size); });
    }
  }

  void ask(Entry& entry, py::handle object) {
    const py::tuple answer = kinds_.ask("parts_of", object);
    entry.items = parts({PySequence_Fast_ITEMS(answer.ptr()), answer.size()}, &Entry::items,
                        entry.kind == Kind::kPickled);
  }

  void read_instance(Entry& entry, PyObject* object) {
    const ObjectKinds::Type& type = kinds_.type(Py_TYPE(object));
    if (!type.has_attributes) return;
    py::dict names = Py_TYPE(object)->tp_dictoffset != 0
                         ? py::dict(owned(PyObject_GenericGetDict(object, nullptr)))
                         : py::dict();
    if (Py_TYPE(object)->tp_dictoffset != 0) entry.names = names.ptr();
    if (!type.slots.empty()) names = owned(PyDict_Copy(names.ptr()));
    for (const auto& [name, slot] : type.slots) {
      if (PyObject* value = Py_TYPE(slot.ptr())->tp_descr_get(slot.ptr(), object, nullptr)) {
        names[name] = owned(value);
      } else {
        PyErr_Clear();  // it is empty
      }
    }
    read_attributes(entry, names, Names::kTexts, type.unsaved);
  }

  void read_attributes(Entry& entry, py::handle dict, Names names = Names::kAttributes,
                       py::handle unsaved = Py_None) {
    entry.attributes = parts(pairs_of(dict, names, unsaved), &Entry::attributes);
  }

  void read_class(Entry& entry, PyTypeObject* type) {
    const py::object home = kinds_.type(type).home;
    if (home.is_none()) return;
    set_items(entry, {home.ptr(), type->tp_bases});
    read_attributes(entry, type->tp_dict, Names::kAttributes, kinds_.type(type).unsaved);
  }

  void read_function(Entry& entry, const PyFunctionObject& function) {
    if (!kinds_.has_variables(function.func_globals)) return;
    set_items(entry, {kinds_.is_programs(function.func_globals) ? function.func_globals : Py_None,
                      function.func_closure, function.func_defaults, function.func_kwdefaults});
    if (function.func_dict != nullptr) read_attributes(entry, function.func_dict);
  }

  // A view leaves its cells to their owner.
  void read_array(Entry& entry) {
    const auto array = py::reinterpret_borrow<py::array>(entry.object);
    const py::object owner = owner_of(array);
    const char kind = array.dtype().kind();
    if (!owner.is(array)) {
      set_items(entry, {owner.ptr()});
    } else if (kind == 'O' || kind == 'T') {
      ask(entry, array);
    } else if (array.owndata() || kinds_.ask("has_cells_to_save", array).cast<bool>()) {
      const bool is_dense =
          array.owndata() || (array.flags() & (py::array::c_style | py::array::f_style)) != 0;
      const py::array dense = is_dense ? array : py::array(array.attr("copy")());
      entry.bytes = bytes_in(dense);
      entry.digest = digest_of_cells(dense.data(), entry.bytes);
      if (kind == 'V' && array.dtype().attr("hasobject").cast<bool>()) ask(entry, array);
    }
    read_form(entry, array);
  }

  py::object owner_of(const py::array& array) {
    py::object base = array.base();
    if (!base) return array;
    if (py::isinstance<py::array>(base) && !py::reinterpret_borrow<py::array>(base).base())
      return base;
    return kinds_.ask("owner_of", array);
  }

  void read_form(Entry& entry, const py::array& array) const {
    const auto each = [&](const py::ssize_t* first) {
      return py::tuple(py::cast(std::vector(first, first + array.ndim())));
    };
    set_form(entry, digest_of_form(array), [&] {
      return py::make_tuple(each(array.shape()), array.dtype(), each(array.strides()),
                            array.writeable());
    });
  }

  void set_form(Entry& entry, std::uint64_t digest, const auto& make) const {
    const bool is_as_before = before_ != nullptr && before_->form && before_->form_digest == digest;
    entry.form = is_as_before ? before_->form : py::object(make());
    entry.form_digest = digest;
  }

  // To compare with a copy is several times quicker. Any new number then does for other cells.
  std::uint64_t digest_of_cells(const void* cells, std::size_t bytes) const {
    if (before_ == nullptr || !before_->content || before_->bytes != bytes)
      return XXH3_64bits(cells, bytes);
    const void* copy = py::detail::array_proxy(before_->content.ptr())->data;
    static std::uint64_t last_number = 0;
    return std::memcmp(cells, copy, bytes) == 0 ? before_->digest : ++last_number;
  }

  void read_iterator(Entry& entry) {
    PyObject* const object = entry.object.ptr();
    if (kinds_.ask("wraps_loop", object).cast<bool>()) {
      entry.kind = Kind::kOpaque;
      return;
    }
    const py::object place = kinds_.ask("place_of", object);
    entry.digest = place.cast<std::uint64_t>() + (PyGen_Check(object) ? 0 : digest_of_body(object));
    pointers_.clear();
    const auto note = [](PyObject* part, void* all) {
      if (!PyFrame_Check(part)) static_cast<Pointers*>(all)->push_back(part);
      return 0;
    };
    if (PyObject_IS_GC(object) != 0) Py_TYPE(object)->tp_traverse(object, note, &pointers_);
    entry.items = parts(pointers_, &Entry::items);
  }

  const Pointers& pairs_of(py::handle dict, Names names, py::handle unsaved = Py_None) {
    pointers_.clear();
    PyObject* key = nullptr;
    PyObject* value = nullptr;
    for (Py_ssize_t at = 0; PyDict_Next(dict.ptr(), &at, &key, &value) != 0;) {
      if (is_among(names, key) && (unsaved.is_none() || PySet_Contains(unsaved.ptr(), key) == 0))
        pointers_.insert(pointers_.end(), {key, value});
    }
    return pointers_;
  }

  void set_items(Entry& entry, std::initializer_list<PyObject*> items) {
    pointers_.assign(items);
    std::erase(pointers_, nullptr);
    entry.items = parts(pointers_, &Entry::items);
  }

  Parts parts(std::span<PyObject* const> now, Parts Entry::*which, bool may_be_temporary = false) {
    return {now, before_ != nullptr ? &(before_->*which) : nullptr, kinds_, may_be_temporary};
  }

  Survey& survey_;
  ObjectKinds& kinds_;
  const Survey* last_;
  const WriteWatch* writes_;
  const Entry* before_ = nullptr;  // of the object that is being read
  std::size_t done_ = 0;
  Pointers pointers_;
};

Survey::Survey(ObjectKinds& kinds, const Survey* last, std::shared_ptr<const Survey> full,
               std::span<const py::object> lively, const WriteWatch* writes)
    : full_(std::move(full)) {
  Walker walker(*this, kinds, last, writes);
  walker.add_frames();
  for (const py::handle names : kinds.programs_modules()) walker.add(names, 0, Kind::kNames);
  for (const py::handle root : kinds.hidden_roots()) walker.add(root, 0);
  walker.finish();
  for (const py::object& root : lively) {
    const bool lives = resolved(root) == address_of(root);
    if (lives) walker.add(root, 0, full_->find_own(root)->kind);
  }
  walker.finish();
}

const Survey::Entry* Survey::find_own(py::handle object) const {
  for (std::size_t at = first_slot(object, table_.size()); table_[at] != 0;
       at = (at + 1) & (table_.size() - 1)) {
    if (resolved(entries[table_[at] - 1].object) == resolved(object))
      return &entries[table_[at] - 1];
  }
  return nullptr;
}

const Survey::Entry* Survey::find(py::handle object) const {
  const Entry* own = find_own(object);
  return own != nullptr || !full_ ? own : full_->find_own(object);
}

std::vector<py::handle> Survey::doubtful() const {
  std::vector<py::handle> objects;
  if (!full_) return objects;
  for (const py::object& object : full_->woken) {
    if (find_own(object) == nullptr) objects.emplace_back(resolved(object));
  }
  return objects;
}

std::vector<std::pair<py::handle, py::handle>> Survey::shared_names() const {
  std::unordered_map<const void*, py::handle> dicts;
  for (const Entry& entry : entries) {
    if (entry.kind != Kind::kNames &&
        PyType_FastSubclass(reinterpret_cast<PyTypeObject*>(entry.type.ptr()),
                            Py_TPFLAGS_DICT_SUBCLASS))
      dicts[address_of(entry.object)] = resolved(entry.object);
  }
  std::vector<std::pair<py::handle, py::handle>> shared;
  for (const Entry& entry : entries) {
    if (const auto dict = dicts.find(entry.names); dict != dicts.end())
      shared.emplace_back(resolved(entry.object), dict->second);
  }
  return shared;
}

void bind_survey(py::module_& module) {
  using Entry = Survey::Entry;
  static constexpr auto kList = [](const Parts& parts) {
    py::list list;
    for (PyObject* part : parts.all()) list.append(py::handle(resolved(part)));
    return list;
  };
  py::class_<Entry>(module, "Entry")
      .def_property_readonly("object",
                             [](const Entry& self) { return held(resolved(self.object)); })
      .def_property_readonly(
          "type",
          [](const Entry& self) { return self.type ? self.type : py::type::of(self.object); })
      .def_readonly("bytes", &Entry::bytes)
      .def_property_readonly("kind", [](const Entry& self) { return static_cast<int>(self.kind); })
      .def_property_readonly(
          "content", [](const Entry& self) { return self.content ? self.content : py::none(); })
      .def_property_readonly("form",
                             [](const Entry& self) { return self.form ? self.form : py::none(); })
      .def("items", [](const Entry& self) { return kList(self.items); })
      .def("attributes", [](const Entry& self) { return kList(self.attributes); })
      .def("item",
           [](const Entry& self, std::size_t at) {
             if (at >= self.items.all().size()) throw py::index_error();
             return held(resolved(self.items.all()[at]));
           })
      .def("followed_items",
           [](const Entry& self) {
             return std::vector(self.items.followed().begin(), self.items.followed().end());
           })
      .def("is_like", &Entry::is_like)
      .def("has_items_of",
           [](const Entry& self, const Entry& other) { return self.items == other.items; })
      .def("has_content_of",
           [](const Entry& self, const Entry& other) { return self.digest == other.digest; });
  py::class_<Survey, std::shared_ptr<Survey>>(module, "Survey")
      .def(py::init([] {
        ObjectKinds kinds;
        return std::make_shared<Survey>(kinds, nullptr);
      }))
      .def_readonly("frames", &Survey::frames)
      .def("of_kind",
           [](const Survey& self, int kind) {
             std::vector<py::handle> objects;
             for (const Entry& entry : self.entries) {
               if (entry.kind == static_cast<Kind>(kind))
                 objects.emplace_back(resolved(entry.object));
             }
             return objects;
           })
      .def("find", &Survey::find, py::return_value_policy::reference)
      .def("doubtful", &Survey::doubtful)
      .def("shared_names", &Survey::shared_names)
      .def("changed_since", [](const Survey& self, const Survey& earlier) {
        std::vector<py::object> changed;
        for (const Survey* part : {&self, self.trusted()}) {
          if (part == nullptr) continue;
          for (const Entry& entry : part->entries) {
            const Entry* before = earlier.find(entry.object);
            if (before != nullptr && self.find(entry.object) == &entry && !entry.is_like(*before))
              changed.push_back(held(resolved(entry.object)));
          }
        }
        return changed;
      });
}

}  // namespace polder::python
