#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace flood {

// A digest of what a scenario's files say, apart from the cells of rasters: see CheckedBlocks.
class Fingerprint {
 public:
  void add(std::string_view bytes);
  void add(std::span<const double> numbers);

  std::uint64_t value() const { return value_with("", ""); }
  // As if `bytes` had been added in place of `added`.
  std::uint64_t value_with(std::string_view bytes, std::string_view added) const;

 private:
  std::vector<std::string> parts_;
};

}  // namespace flood
