// gfortran's own forms of an argument, for what bind(c) cannot pass.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace polder::fortran {

// A scalar of class(*).
struct Element {
  struct Type {
    std::int32_t hash;
    std::size_t size;
    const void *parent, *initial, *copy;
    const void* finalizer;  // which also frees allocatable components
  };

  std::byte* data;
  const Type* type;
  std::size_t characters;

  std::span<std::byte> bytes() const {
    return {data, data != nullptr ? type->size * std::max<std::size_t>(characters, 1) : 0};
  }
};

// An allocatable array. Its dimensions follow.
struct Descriptor {
  enum Family : std::int8_t { kInteger = 1, kLogical, kReal, kComplex, kDerived, kCharacter };

  struct Type {
    std::size_t element_bytes;
    std::int32_t version;
    std::uint8_t rank;
    Family family;
    std::int16_t attribute;
  };

  struct Dimension {
    std::ptrdiff_t stride, lower, upper;
    bool operator==(const Dimension&) const = default;
  };

  std::byte* data;
  std::ptrdiff_t offset;
  Type type;
  std::size_t span;
};

// An argument of class(*) and assumed rank.
struct AnyArray {
  Descriptor array;
  std::array<Descriptor::Dimension, 15> dimensions;
  const Element::Type* type;
  std::size_t characters;
};

}  // namespace polder::fortran
