// polder_keep and polder_release. Through bind(c), an allocatable arrives only as a copy of its
// descriptor, so these take gfortran's own forms.
#include "fortran/keeping.hpp"

#include <memory>

#include "c/binding.hpp"
#include "fortran/allocatable.hpp"
#include "fortran/fixed_cells.hpp"
#include "polder/binding.hpp"

namespace polder::fortran {
namespace {

core::Worker& worker() { return c::job().untyped(); }

// The worker holds each for as long as its keep lasts.
template <class T>
class Keeps {
 public:
  void add(const std::shared_ptr<T>& kept) {
    std::erase_if(all_, [](const Keep& one) { return one.kept.expired(); });
    all_.push_back({kept, core::open_loops(worker())});
  }

  // `is_own`: the innermost superstep has made the keep, or it is outside all loops like the call.
  void for_each(const auto& visit) const {
    const std::size_t depth = all_.empty() ? 0 : core::open_loops(worker());
    for (const Keep& one : all_) {
      if (const std::shared_ptr<T> kept = one.kept.lock()) visit(*kept, one.depth == depth);
    }
  }

 private:
  struct Keep {
    std::weak_ptr<T> kept;
    std::size_t depth = 0;
  };
  std::vector<Keep> all_;
};

Keeps<Allocatable> allocatables;
Keeps<FixedCells> fixed_cells;

void keep(Descriptor& array, Descriptor::Type type) {
  const auto kept = std::make_shared<Allocatable>(array, type);
  worker().keep({.address = &array,
                 .unit_bytes = kept->bytes_at_first(),
                 .can_grow = true,
                 .read = [kept] { return kept->read(); },
                 .write = [kept](core::Bytes value) { kept->write(value); }});
  allocatables.add(kept);
}

void keep(const Element& element) {
  if (element.bytes().empty()) return;
  std::shared_ptr<void>& companion = core::keep_piece(worker(), element.bytes());
  if (companion) return static_cast<FixedCells*>(companion.get())->add(element);
  const auto cells = std::make_shared<FixedCells>(element);
  companion = cells;
  const FixedCells* replaced = nullptr;
  bool is_known = false;
  fixed_cells.for_each([&](const FixedCells& older, bool is_own) {
    is_known = is_known || older.is_same_as(*cells);
    if (is_own && replaced == nullptr && older.is_replaced_by(*cells)) replaced = &older;
  });
  if (replaced != nullptr && !is_known) core::release_pieces_of(worker(), replaced);
  fixed_cells.add(cells);
}

// A procedure may have kept it as a plain array.
void release(Descriptor& array, Descriptor::Type type) {
  core::release_wholly(worker(), &array);
  core::release_piece(worker(), {array.data, Allocatable(array, type).bytes_at_first()});
  allocatables.for_each([&](Allocatable& other, bool /*is_own*/) {
    if (other.strays() == array.data) other.forget_strays();
  });
}

void require_in_place(const FixedCells& cells) {
  if (!cells.has_moved()) return;
  polder_fail(
      "a variable that was named in polder_keep has been deallocated, reallocated or moved, and a "
      "rollback could not bring it back. Only allocatable arrays of numbers or logicals may be. "
      "Allocate it once at its largest size, and copy in place of move_alloc. If it is no longer "
      "needed, call polder_release first");
}

void require_strays_in_place(Allocatable& array) {
  if (array.strays() == nullptr) return;
  allocatables.for_each([&](const Allocatable& other, bool /*is_own*/) {
    if (other.data() == array.strays()) array.forget_strays();
  });
  if (!array.are_strays_freed()) return;
  polder_fail(
      "move_alloc has handed the cells of a kept array to a name that is not kept, and a loop has "
      "deallocated or reallocated that. Call polder_keep on the new name");
}

}  // namespace

void look_before_loop() {
  fixed_cells.for_each([](FixedCells& cells, bool is_own) {
    if (is_own) cells.find_names();
    require_in_place(cells);
  });
  allocatables.for_each([](Allocatable& array, bool is_own) {
    if (is_own) array.find_strays();
    require_strays_in_place(array);
  });
}

void look_before_boundary() {
  fixed_cells.for_each([](const FixedCells& cells, bool is_own) {
    if (!is_own) require_in_place(cells);
  });
  allocatables.for_each([](Allocatable& array, bool is_own) {
    if (!is_own) require_strays_in_place(array);
  });
}

#define POLDER_OF_RANK(name, family, bytes, rank)             \
  void polder_keep_##name##_##rank##_(Descriptor& array) {    \
    keep(array, {bytes, 0, rank, Descriptor::family, 0});     \
  }                                                           \
  void polder_release_##name##_##rank##_(Descriptor& array) { \
    release(array, {bytes, 0, rank, Descriptor::family, 0});  \
  }

#define POLDER_ALLOCATABLES(name, family, bytes) \
  POLDER_OF_RANK(name, family, bytes, 1)         \
  POLDER_OF_RANK(name, family, bytes, 2)         \
  POLDER_OF_RANK(name, family, bytes, 3)         \
  POLDER_OF_RANK(name, family, bytes, 4)         \
  POLDER_OF_RANK(name, family, bytes, 5)         \
  POLDER_OF_RANK(name, family, bytes, 6)         \
  POLDER_OF_RANK(name, family, bytes, 7)

extern "C" {

void polder_keep_element_(const Element& element) {
  if (element.data != nullptr && element.type->finalizer != nullptr) {
    polder_fail(
        "polder_keep cannot find the parts of a type that has allocatable components or a final "
        "procedure. Keep each component by itself, as in polder_keep(basin%level)");
  }
  keep(element);
}

void polder_release_element_(const Element& element) {
  core::release_piece(worker(), element.bytes());
}

POLDER_ALLOCATABLES(int32, kInteger, 4)
POLDER_ALLOCATABLES(int64, kInteger, 8)
POLDER_ALLOCATABLES(real32, kReal, 4)
POLDER_ALLOCATABLES(real64, kReal, 8)
POLDER_ALLOCATABLES(complex32, kComplex, 8)
POLDER_ALLOCATABLES(complex64, kComplex, 16)
POLDER_ALLOCATABLES(logical32, kLogical, 4)

}  // extern "C"

}  // namespace polder::fortran
