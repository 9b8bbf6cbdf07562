// A digest for each number, in little more than 16 bytes each.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

namespace polder::inputs {

class Parts {
 public:
  using Entry = std::pair<std::uint64_t, std::uint64_t>;

  std::size_t size() const { return sorted_.size() + recent_.size(); }
  bool empty() const { return size() == 0; }
  std::optional<std::uint64_t> find(std::uint64_t number) const;

  // Returns the digest that the number has from now on, which is its first.
  std::uint64_t add(std::uint64_t number, std::uint64_t digest);
  void remove(const Parts& others);  // takes as long as this one is, however many the others are
  void keep_first(std::size_t count);

  // By number, and until the next call.
  const std::vector<Entry>& entries() const;

  template <class Archive>
  void serialize(Archive& archive) {
    entries();
    archive(sorted_);
  }

 private:
  mutable std::vector<Entry> sorted_;
  mutable std::map<std::uint64_t, std::uint64_t> recent_;
};

}  // namespace polder::inputs
