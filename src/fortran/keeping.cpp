// polder_keep and polder_release. Through bind(c), an allocatable arrives only as a copy of its
// descriptor, so these take gfortran's own forms.
#include <algorithm>
#include <cstdlib>
#include <memory>
#include <utility>

#include "c/binding.hpp"
#include "fortran/native.hpp"
#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "polder/binding.hpp"

namespace polder::fortran {

namespace {

using Dimension = Descriptor::Dimension;

// Its value is its cells alone while it has the bounds that it was kept with, as in saves of 0.4.0.
// Otherwise the value has another size, and begins with the number of dimensions and with those.
class Allocatable {
 public:
  Allocatable(Descriptor& array, Descriptor::Type type)
      : array_(array), type_(type), at_first_(dimensions().begin(), dimensions().end()) {}

  std::size_t bytes_at_first() const { return bytes_for(at_first_); }

  core::Bytes read() {
    const core::Bytes cells(array_.data, bytes_for(dimensions()));
    if (std::ranges::equal(dimensions(), at_first_)) return cells;
    value_.assign(1, static_cast<char>(dimensions().size()));
    value_.append(chars_in(std::as_bytes(dimensions()))).append(chars_in(cells));
    if (value_.size() == bytes_at_first()) value_ += ' ';
    return bytes_in(value_);
  }

  void write(core::Bytes value) {
    std::vector<Dimension> wanted = at_first_;
    if (value.size() != bytes_at_first()) {
      wanted.resize(std::to_integer<std::size_t>(value[0]));
      const std::span room = std::as_writable_bytes(std::span(wanted));
      std::ranges::copy(value.subspan(1, room.size()), room.begin());
      value = value.subspan(1 + room.size());
    }
    allocate(wanted);
    std::ranges::copy(value.first(bytes_for(wanted)), array_.data);
  }

 private:
  // None unless it is allocated.
  std::span<Dimension> dimensions() const {
    return {reinterpret_cast<Dimension*>(&array_ + 1), array_.data != nullptr ? type_.rank : 0U};
  }

  std::size_t bytes_for(std::span<const Dimension> all) const {
    std::size_t bytes = all.empty() ? 0 : type_.element_bytes;
    for (const Dimension& one : all) bytes *= std::max(one.upper - one.lower + 1, {});
    return bytes;
  }

  // It stays in its place if it can, for the sake of pointers.
  void allocate(std::span<const Dimension> wanted) {
    if (bytes_for(wanted) != bytes_for(dimensions()) || wanted.size() != dimensions().size()) {
      std::free(std::exchange(array_.data, nullptr));
      if (wanted.empty()) return;
      array_.data = static_cast<std::byte*>(std::malloc(bytes_for(wanted) + 1));
      if (array_.data == nullptr) throw std::bad_alloc();
    }
    array_ = {array_.data, 0, type_, type_.element_bytes};
    std::ranges::copy(wanted, dimensions().begin());
    for (const Dimension& one : wanted) array_.offset -= one.lower * one.stride;
  }

  Descriptor& array_;
  Descriptor::Type type_;
  std::vector<Dimension> at_first_;
  std::string value_;
};

void keep(Descriptor& array, Descriptor::Type type) {
  const auto kept = std::make_shared<Allocatable>(array, type);
  c::job().untyped().keep({.address = &array,
                           .unit_bytes = kept->bytes_at_first(),
                           .can_grow = true,
                           .read = [kept] { return kept->read(); },
                           .write = [kept](core::Bytes value) { kept->write(value); }});
}

// A procedure may have kept it as a plain array.
void release(Descriptor& array, Descriptor::Type type) {
  core::release_wholly(c::job().untyped(), &array);
  core::release_piece(c::job().untyped(), {array.data, Allocatable(array, type).bytes_at_first()});
}

}  // namespace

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
  POLDER_OF_RANK(name, family, bytes, 3)

extern "C" {

void polder_keep_element_(const Element& element) {
  if (element.data != nullptr && element.type->finalizer != nullptr) {
    polder_fail(
        "polder_keep cannot find the parts of a type that has allocatable components or a final "
        "procedure. Keep each component by itself, as in polder_keep(basin%level)");
  }
  core::keep_piece(c::job().untyped(), element.bytes());
}

void polder_release_element_(const Element& element) {
  core::release_piece(c::job().untyped(), element.bytes());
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
