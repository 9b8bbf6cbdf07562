#include "files/inputs/ledger/parts.hpp"

#include <algorithm>

namespace polder::inputs {

std::optional<std::uint64_t> Parts::find(std::uint64_t number) const {
  if (const auto found = recent_.find(number); found != recent_.end()) return found->second;
  const auto found = std::ranges::lower_bound(sorted_, number, {}, &Entry::first);
  if (found == sorted_.end() || found->first != number) return std::nullopt;
  return found->second;
}

std::uint64_t Parts::add(std::uint64_t number, std::uint64_t digest) {
  if (const std::optional<std::uint64_t> known = find(number)) return *known;
  recent_.emplace(number, digest);
  // So each entry is moved a bounded number of times on average.
  if (recent_.size() > sorted_.size() / 16) entries();
  return digest;
}

void Parts::remove(const Parts& others) {
  entries();
  std::erase_if(sorted_, [&](const Entry& entry) { return others.find(entry.first).has_value(); });
}

void Parts::keep_first(std::size_t count) { sorted_.resize(std::min(entries().size(), count)); }

const std::vector<Parts::Entry>& Parts::entries() const {
  sorted_.reserve(size());
  const auto added = sorted_.insert(sorted_.end(), recent_.begin(), recent_.end());
  std::inplace_merge(sorted_.begin(), added, sorted_.end());
  recent_.clear();
  return sorted_;
}

}  // namespace polder::inputs
