// Elements as bytes, and the ids of what holds them. Part of the untyped core (polder/core.hpp).
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

namespace polder::core {

using Bytes = std::span<const std::byte>;

// This is a memmove. GCC 12 makes a loop of std::ranges::copy, which is several times slower.
inline void copy_bytes(Bytes from, std::byte* to) { std::copy(from.begin(), from.end(), to); }

template <class T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

enum class Type : std::uint8_t { kPlain, kInt32, kInt64, kUint32, kUint64, kFloat, kDouble };
enum class Operation : std::uint8_t { kPut, kAdd, kMin, kMax };
enum class ViewMode : std::uint8_t { kRead, kWrite, kOverwrite, kUpdate };

struct Element {
  Type type = Type::kPlain;
  std::size_t size = 0;
  bool has_no_padding = false;  // for sure. A right program leaves padding undefined
};

template <class T>
constexpr Element element_of() {
  constexpr bool kWide = sizeof(T) == 8;
  if constexpr (!std::is_arithmetic_v<T> || (sizeof(T) != 4 && !kWide)) {
    return {Type::kPlain, sizeof(T)};
  } else if constexpr (std::is_floating_point_v<T>) {
    return {kWide ? Type::kDouble : Type::kFloat, sizeof(T)};
  } else if constexpr (std::is_signed_v<T>) {
    return {kWide ? Type::kInt64 : Type::kInt32, sizeof(T)};
  } else {
    return {kWide ? Type::kUint64 : Type::kUint32, sizeof(T)};
  }
}

// The same, with what the compiler can tell of padding.
template <class T>
Element declared_element() {
  Element element = element_of<T>();
  element.has_no_padding = std::has_unique_object_representations_v<T>;
#if __has_builtin(__builtin_clear_padding)
  if constexpr (sizeof(T) <= 4096) {
    alignas(T) std::array<unsigned char, sizeof(T)> bytes;
    bytes.fill(0xff);
    __builtin_clear_padding(reinterpret_cast<T*>(bytes.data()));
    element.has_no_padding = std::ranges::min(bytes) == 0xff;
  }
#endif
  return element;
}

// Each counts from 1, so that a handle that was never assigned is caught.
enum class ArrayId : std::uint32_t {};
enum class StateId : std::uint32_t {};
enum class MailboxId : std::uint32_t {};
enum class StepId : std::uint64_t {};  // 0 is the job itself, outside all loops

}  // namespace polder::core
