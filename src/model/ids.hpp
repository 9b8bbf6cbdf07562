// The names of things. Each is its own type, so that a rank cannot be passed as a seat.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <type_traits>

// Lists a struct's members for the codec, in the order in which they travel.
#define POLDER_FIELDS(...)           \
  template <class Archive>           \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

#define POLDER_NO_FIELDS   \
  template <class Archive> \
  void serialize(Archive&) {}

namespace polder {

enum class Rank : std::uint32_t {};
enum class Pod : std::uint32_t {};
enum class Seat : std::uint32_t {};       // a fixed share of one pod's ranks; see Seating
enum class Level : std::uint8_t {};       // 0 is the job, and the deepest is the pod
enum class Round : std::uint64_t {};      // counts a group's exchanges, from 1
enum class Superstep : std::uint64_t {};  // counts a group's finished supersteps
enum class ViewNumber : std::uint64_t {};
enum class MachineId : std::uint64_t {};  // random, and new each time an agent starts

inline constexpr Level kJobLevel{0};

template <class T>
concept Id = std::is_enum_v<T>;

template <Id T>
constexpr std::size_t index(T id) {
  return static_cast<std::size_t>(id);
}

template <Id T>
constexpr T operator+(T id, std::size_t count) {
  return static_cast<T>(index(id) + count);
}

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// How long a machine's cores take for one fixed piece of work. Zero if it is not known.
using ProbeTime = std::chrono::duration<std::uint32_t, std::nano>;

}  // namespace polder
