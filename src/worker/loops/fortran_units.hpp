// The units of gfortran's library, if the program has that. It has no header, so these pass it what
// the compiler would.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "model/ids.hpp"

namespace polder::worker {

struct Unit {
  enum class Access : std::uint8_t { kSequential, kStream, kDirect };

  int number = 0;
  Access access{};
  bool is_formatted = false;
  POLDER_FIELDS(number, access, is_formatted)

  void flush() const;
  std::int64_t place() const;
  void move_to(std::int64_t place, const std::string& file) const;

  // The file that a transfer connects it to by itself. An `open` of the program's has specifiers
  // that no save holds, and would fail on a unit that is connected without them.
  std::string default_file() const { return "fort." + std::to_string(number); }
  bool reconnect(const std::string& file) const;  // false if its number is taken
};

// An inquiry waits for the unit's lock, which the caller holds if it runs in the list of a `write`.
// So another thread asks, and a unit that stays in use counts as none.
std::optional<Unit> idle_unit_of(int descriptor, const std::string& file);

}  // namespace polder::worker
