// What put, add, min and max do to the bytes of elements.
#pragma once

#include <cmath>
#include <cstring>
#include <limits>
#include <string>

#include "model/errors.hpp"
#include "polder/elements.hpp"

namespace polder {

using core::Bytes;
using core::copy_bytes;
using core::Operation;

// Strings serve as byte buffers, because the codec copies them in one go.
inline Bytes bytes_in(std::string_view buffer) { return std::as_bytes(std::span(buffer)); }
inline std::string_view chars_in(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <class T>
T load_unaligned(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

// Calls `visit` with a zero of the C++ type that `type` names. Throws UsageError for plain bytes.
template <class Visit>
auto with_number_type(core::Type type, Visit visit) {
  switch (type) {
    case core::Type::kInt32:
      return visit(std::int32_t{});
    case core::Type::kInt64:
      return visit(std::int64_t{});
    case core::Type::kUint32:
      return visit(std::uint32_t{});
    case core::Type::kUint64:
      return visit(std::uint64_t{});
    case core::Type::kFloat:
      return visit(float{});
    case core::Type::kDouble:
      return visit(double{});
    case core::Type::kPlain:
      break;
  }
  throw UsageError("add, sum, min and max need 32- or 64-bit integers or floats");
}

template <class T>
T wrapping_sum(T a, T b) {
  if constexpr (std::is_integral_v<T>) {
    using Unsigned = std::make_unsigned_t<T>;
    return static_cast<T>(static_cast<Unsigned>(a) + static_cast<Unsigned>(b));
  } else {
    return a + b;
  }
}

// The lesser or the greater, with the same bits in any order: a NaN wins, all NaNs become one, and
// -0 is less than +0.
template <class T>
T extreme_of(T a, T b, bool is_min) {
  if constexpr (std::is_floating_point_v<T>) {
    if (std::isnan(a) || std::isnan(b)) return std::numeric_limits<T>::quiet_NaN();
    if (a == b) return std::signbit(a) == is_min ? a : b;
  }
  return (a < b) == is_min ? a : b;
}

// Calls `use` with a function that applies one value of `size` bytes to one cell. Integers wrap
// around.
template <class Use>
void with_combiner(Operation operation, core::Type type, std::size_t size, Use use) {
  if (type == core::Type::kPlain && operation == Operation::kPut) {
    return use([size](std::byte* cell, const std::byte* value) { std::memcpy(cell, value, size); });
  }
  with_number_type(type, [&]<class T>(T) {
    const auto use_rule = [&](auto rule) {
      use([rule](std::byte* cell, const std::byte* value) {
        const T result = rule(load_unaligned<T>(cell), load_unaligned<T>(value));
        std::memcpy(cell, &result, sizeof result);
      });
    };
    switch (operation) {
      case Operation::kPut:
        return use_rule([](T, T b) { return b; });
      case Operation::kAdd:
        return use_rule([](T a, T b) { return wrapping_sum(a, b); });
      case Operation::kMin:
        return use_rule([](T a, T b) { return extreme_of(a, b, true); });
      case Operation::kMax:
        return use_rule([](T a, T b) { return extreme_of(a, b, false); });
    }
  });
}

// Applies each of `values` to the element at the same place after `cells`.
void apply_operation(Operation operation, core::Type type, std::byte* cells, Bytes values);

}  // namespace polder
