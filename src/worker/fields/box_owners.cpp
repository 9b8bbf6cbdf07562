#include "worker/fields/box_owners.hpp"

#include <bit>

namespace polder::worker {

void BoxOwners::update(std::span<const Owner> changed) {
  std::map<Index, Box3> boxes;
  for (const auto& [rank, box] : owners_) boxes[rank] = box;
  for (const auto& [rank, box] : changed) boxes[rank] = box;
  owners_.clear();
  for (const auto& [rank, box] : boxes) {
    if (!box.empty()) owners_.push_back({rank, box});
  }
  const std::size_t leaves = std::bit_ceil(owners_.size());
  hulls_.assign(2 * leaves, {});
  for (std::size_t at = 0; at < owners_.size(); ++at) hulls_[leaves + at] = owners_[at].box;
  for (std::size_t node = leaves; --node > 0;)
    hulls_[node] = hull(hulls_[2 * node], hulls_[2 * node + 1]);
}

Box3 BoxOwners::box_of(Rank rank) const {
  const auto found = std::ranges::equal_range(owners_, static_cast<Index>(rank), {}, &Owner::rank);
  return found.empty() ? Box3{} : found.front().box;
}

Index BoxOwners::cells() const {
  Index sum = 0;
  for (const Owner& owner : owners_) sum += owner.box.size();
  return sum;
}

const BoxOwners::Owner* BoxOwners::find(const Point3& point, std::size_t node) const {
  if (!hulls_[node].contains(point)) return nullptr;
  if (2 * node >= hulls_.size()) return &owners_[node - hulls_.size() / 2];
  const Owner* const first = find(point, 2 * node);
  return first != nullptr ? first : find(point, 2 * node + 1);
}

}  // namespace polder::worker
