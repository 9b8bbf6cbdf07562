// Which kinds of array a program has any call to read by index.
//
// A partner machine answers reads while an owner is dead, so boundaries send it every changed cell
// that may be read. For a kind that no code reads, they need send nothing.
#pragma once

#include "polder/elements.hpp"

namespace polder::core {

using ReadKinds = std::uint32_t;  // a bit for each type and number of dimensions
inline constexpr ReadKinds kAllReadKinds = ~ReadKinds{};

constexpr ReadKinds read_kind(Type type, std::size_t dimensions) {
  return ReadKinds{1} << (4 * static_cast<std::size_t>(type) + dimensions);
}

[[gnu::visibility("default")]] inline ReadKinds read_kinds = 0;  // a job takes them as it starts

template <ReadKinds kKinds>
inline const ReadKinds kAddedBeforeMain = read_kinds |= kKinds;

}  // namespace polder::core

namespace polder {

// Each get() and gather() calls this. Call it anywhere in the program itself for an array that only
// a library reads which is loaded after the job has started.
template <class T, std::size_t N>
void allow_reads() {
  static_cast<void>(&core::kAddedBeforeMain<core::read_kind(core::element_of<T>().type, N)>);
}

}  // namespace polder
