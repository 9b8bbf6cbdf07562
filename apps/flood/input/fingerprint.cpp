#include "input/fingerprint.hpp"

#include <fmt/core.h>
#include <xxhash.h>

namespace flood {

void Fingerprint::add(std::string_view bytes) { parts_.emplace_back(bytes); }

std::uint64_t Fingerprint::value_with(std::string_view bytes, std::string_view added) const {
  std::uint64_t value = 0;
  for (const std::string_view part : parts_) {
    const std::string_view taken = part == added ? bytes : part;
    value = XXH3_64bits_withSeed(taken.data(), taken.size(), value);
  }
  return value;
}

void Fingerprint::add(std::span<const double> numbers) {
  add({reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()});
}

void Fingerprint::note_misreading(std::string_view what, std::string_view file) {
  misreadings_.insert(fmt::format("the {} of {}", what, file));
}

void Fingerprint::note_misreadings(const Fingerprint& other) {
  misreadings_.insert(other.misreadings_.begin(), other.misreadings_.end());
}

}  // namespace flood
