// A program's own variables, as Scope::keep hands them to the core.
#pragma once

#include <vector>

#include "polder/handles.hpp"

namespace polder {

// A plain value, or a std::vector or std::string of them.
template <class T>
concept Keepable = !std::is_const_v<T> &&
                   (Plain<T> || std::is_same_v<T, std::string> ||
                    (std::is_same_v<T, std::vector<typename T::value_type>> &&
                     Plain<typename T::value_type> && !std::is_same_v<T, std::vector<bool>>));

namespace core {

inline Variable variable_at(void* address, std::size_t size) {
  const std::span room(static_cast<std::byte*>(address), size);
  return {.address = address,
          .unit_bytes = size,
          .read = [room] { return Bytes(room); },
          .write = [room](Bytes value) { copy_bytes(value, room.data()); }};
}

template <Keepable T>
Variable variable_of(T& variable) {
  if constexpr (Plain<T>) {
    return variable_at(std::addressof(variable), sizeof variable);
  } else {
    constexpr std::size_t kUnit = sizeof(typename T::value_type);
    return {.address = &variable,
            .unit_bytes = kUnit,
            .can_grow = true,
            .read = [&variable] { return std::as_bytes(std::span(variable)); },
            .write =
                [&variable](Bytes value) {
                  variable.resize(value.size() / kUnit);
                  copy_bytes(value, reinterpret_cast<std::byte*>(variable.data()));
                }};
  }
}

}  // namespace core
}  // namespace polder
