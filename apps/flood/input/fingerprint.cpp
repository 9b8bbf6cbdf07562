#include "input/fingerprint.hpp"

#include <xxhash.h>

namespace flood {

void Fingerprint::add(std::string_view bytes) {
  value_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), value_);
}

void Fingerprint::add(std::span<const double> numbers) {
  add({reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()});
}

}  // namespace flood
