#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace flood {

// A digest of what a scenario's files say, apart from the cells of rasters: see CheckedBlocks.
class Fingerprint {
 public:
  explicit Fingerprint(bool is_of_0_4 = false) : is_of_0_4_(is_of_0_4) {}

  void add(std::string_view bytes);
  void add(std::span<const double> numbers);

  std::uint64_t value() const { return value_with("", ""); }
  // As if `bytes` had been added in place of `added`.
  std::uint64_t value_with(std::string_view bytes, std::string_view added) const;

  // A job that 0.4.0 began has its files read as they were then, where that was right. Readers
  // note where it was wrong.
  bool is_of_0_4() const { return is_of_0_4_; }
  void note_misreading(std::string_view what, std::string_view file);
  const std::set<std::string>& misreadings() const { return misreadings_; }
  void note_misreadings(const Fingerprint& other);

 private:
  bool is_of_0_4_;
  std::set<std::string> misreadings_;
  std::vector<std::string> parts_;
};

}  // namespace flood
