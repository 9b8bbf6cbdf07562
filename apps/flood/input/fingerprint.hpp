#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace flood {

// A digest of what a scenario's files say, apart from the cells of rasters: see CheckedBlocks.
class Fingerprint {
 public:
  void add(std::string_view bytes);
  void add(std::span<const double> numbers);

  std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace flood
