// polder_keep and polder_release. Through bind(c), an allocatable arrives only as a copy of its
// descriptor, so these take gfortran's own forms.
#include "fortran/keeping.hpp"

#include <algorithm>
#include <memory>

#include "c/binding.hpp"
#include "fortran/allocatable.hpp"
#include "fortran/free_watch.hpp"
#include "fortran/program.hpp"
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

// A rollback cannot bring back what has left the place where it was kept.
struct FixedCells {
  FixedCells(const std::byte* first, Descriptor::Type kind)
      : data(first), type(kind), watch(first) {}

  const std::byte* data;
  Descriptor::Type type;
  FreeWatch watch;
};

Keeps<Allocatable> allocatables;
Keeps<FixedCells> fixed_cells;

core::Variable variable_of(Descriptor& array, Descriptor::Type type) {
  const auto kept = std::make_shared<Allocatable>(array, type);
  allocatables.add(kept);
  return {.address = &array,
          .unit_bytes = kept->bytes_at_first(),
          .can_grow = true,
          .read = [kept] { return kept->read(); },
          .write = [kept](core::Bytes value) { kept->write(value); }};
}

void keep(std::span<std::byte> element, Descriptor::Type type) {
  std::shared_ptr<void>& companion = core::keep_piece(worker(), element);
  if (companion)
    return static_cast<FixedCells*>(companion.get())->watch.add_to_size(element.size());
  const auto cells = std::make_shared<FixedCells>(element.data(), type);
  cells->watch.add_to_size(element.size());
  companion = cells;
  // The program may have allocated an array anew, and now keeps it again.
  const FixedCells* replaced = nullptr;
  bool is_known = false;
  fixed_cells.for_each([&](const FixedCells& older, bool is_own) {
    is_known = is_known || (older.data == cells->data && !older.watch.is_freed());
    if (is_own && replaced == nullptr && older.watch.is_freed() &&
        older.type.family == type.family && older.type.element_bytes == type.element_bytes)
      replaced = &older;
  });
  if (replaced != nullptr && !is_known) core::release_pieces_of(worker(), replaced);
  fixed_cells.add(cells);
}

void require_plain(const Element::Type& type) {
  if (type.finalizer == nullptr) return;
  polder_fail(
      "polder_keep cannot find the parts of a type that has allocatable components or a final "
      "procedure. Keep each component by itself, as in polder_keep(basin%level)");
}

bool lies_on_stack_or_is_static(const std::byte* data) {
  static const std::vector kStatic = static_memory();
  return data > __builtin_frame_address(0) ||
         std::ranges::any_of(kStatic, [&](std::span<const std::byte> memory) {
           return memory.data() <= data && data < std::to_address(memory.end());
         });
}

// In Fortran's order. Strides count in `span`s of bytes.
void keep_each(const Element& first, std::span<const Descriptor::Dimension> dimensions,
               std::ptrdiff_t span) {
  if (dimensions.empty()) return keep(first.bytes(), {first.bytes().size()});
  const auto [stride, lower, upper] = dimensions.back();
  for (std::ptrdiff_t at = 0; at <= upper - lower; ++at) {
    keep_each({first.data + at * stride * span, first.type, first.characters},
              dimensions.first(dimensions.size() - 1), span);
  }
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
  if (!cells.watch.is_freed()) return;
  polder_fail(
      "a variable that was named in polder_keep has been deallocated, reallocated or moved, and a "
      "rollback could not bring it back. Only a whole allocatable array may be. "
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
  fixed_cells.for_each([](const FixedCells& cells, bool /*is_own*/) { require_in_place(cells); });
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

#define POLDER_OF_RANK(name, family, bytes, rank)                               \
  void polder_keep_##name##_##rank##_(Descriptor& array) {                      \
    worker().keep(variable_of(array, {bytes, 0, rank, Descriptor::family, 0})); \
  }                                                                             \
  void polder_release_##name##_##rank##_(Descriptor& array) {                   \
    release(array, {bytes, 0, rank, Descriptor::family, 0});                    \
  }

#define POLDER_KEEPS(name, family, bytes)                      \
  void polder_keep_##name##_(std::byte* cell) {                \
    keep({cell, bytes}, {bytes, 0, 0, Descriptor::family, 0}); \
  }                                                            \
  POLDER_OF_RANK(name, family, bytes, 1)                       \
  POLDER_OF_RANK(name, family, bytes, 2)                       \
  POLDER_OF_RANK(name, family, bytes, 3)                       \
  POLDER_OF_RANK(name, family, bytes, 4)                       \
  POLDER_OF_RANK(name, family, bytes, 5)                       \
  POLDER_OF_RANK(name, family, bytes, 6)                       \
  POLDER_OF_RANK(name, family, bytes, 7)

extern "C" {

// The program's own interface names the type. Only `mold` shows what that is made of.
void polder_keep_allocatable_(Descriptor& array, const Element& mold) {
  if (array.data == nullptr)
    polder_fail("allocate this array before polder_keep, if only with no elements");
  if (array.type.family == Descriptor::kDerived && mold.type->size != array.type.element_bytes)
    polder_fail("the second argument of polder_keep must have the type of the array's elements");
  require_plain(*mold.type);
  core::Variable variable = variable_of(array, array.type);
  const std::size_t bytes = variable.unit_bytes++;  // which tells its values from those of a piece
  core::keep_former_piece(worker(), std::move(variable), bytes);
}

void polder_release_allocatable_(Descriptor& array) { core::release_wholly(worker(), &array); }

void polder_keep_fixed_(const AnyArray& variable) {
  const Descriptor& array = variable.array;
  const bool is_text = array.type.family == Descriptor::kCharacter;
  const Element first{array.data, variable.type, is_text ? variable.characters : 0};
  // An allocatable is on the heap even if it has no elements.
  if (!lies_on_stack_or_is_static(array.data)) {
    polder_fail(
        "polder_keep_fixed cannot follow a variable that is allocatable or on the heap. Give it a "
        "fixed size, or make it an allocatable array and add its type to the interface "
        "polder_keep, "
        "as docs/fortran.md shows");
  }
  require_plain(*variable.type);
  if (!is_text && array.type.element_bytes != variable.type->size)
    polder_fail(
        "polder_keep_fixed cannot find this component of each element. Keep the whole array");
  keep_each(first, std::span(variable.dimensions).first(array.type.rank),
            static_cast<std::ptrdiff_t>(is_text ? array.span : array.type.element_bytes));
}

void polder_release_element_(const Element& element) {
  core::release_piece(worker(), element.bytes());
  allocatables.for_each([&](const Allocatable& one, bool /*is_own*/) {
    if (one.data() == element.data && one.has_own_type())
      core::release_wholly(worker(), one.name());
  });
}

POLDER_KEEPS(int32, kInteger, 4)
POLDER_KEEPS(int64, kInteger, 8)
POLDER_KEEPS(real32, kReal, 4)
POLDER_KEEPS(real64, kReal, 8)
POLDER_KEEPS(complex32, kComplex, 8)
POLDER_KEEPS(complex64, kComplex, 16)
POLDER_KEEPS(logical32, kLogical, 4)

}  // extern "C"

}  // namespace polder::fortran
