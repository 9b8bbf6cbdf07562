#include "fortran/fixed_cells.hpp"

#include <bit>
#include <set>
#include <utility>

#include "fortran/program.hpp"

namespace polder::fortran {
namespace {

constexpr std::size_t kMostRank = 15;
constexpr std::size_t kEagerSearches = 8;

std::span<const Descriptor::Dimension> dimensions_of(const Descriptor& array) {
  return {reinterpret_cast<const Descriptor::Dimension*>(&array + 1), array.type.rank};
}

// Of the types that polder_keep cannot follow. Pointers to others are common, and free to change.
bool is_descriptor(const Descriptor& array, const std::byte* end_of_memory) {
  const auto& [element_bytes, version, rank, family, attribute] = array.type;
  if (version != 0 || rank == 0 || rank > kMostRank || array.data == nullptr) return false;
  const bool is_odd_kind = family >= Descriptor::kInteger && family <= Descriptor::kReal &&
                           element_bytes != 4 &&
                           (element_bytes != 8 || family == Descriptor::kLogical);
  const std::span dimensions = dimensions_of(array);
  return (family == Descriptor::kDerived || family == Descriptor::kCharacter || is_odd_kind) &&
         std::to_address(std::as_bytes(dimensions).end()) <= end_of_memory &&
         dimensions[0].stride == 1;
}

// A procedure may keep its argument in each of a million calls, so searches grow rare.
const std::set<const Descriptor*>& static_descriptors(bool is_news) {
  static std::set<const Descriptor*> found;
  static std::size_t calls = 0;
  if (!is_news || (++calls > kEagerSearches && !std::has_single_bit(calls))) return found;
  for (const std::span memory : static_memory()) {
    const std::byte* const end = std::to_address(memory.end());
    const std::size_t padding = -reinterpret_cast<std::uintptr_t>(memory.data()) % sizeof(void*);
    for (const std::byte* at = memory.data() + padding; at + sizeof(Descriptor) <= end;
         at += sizeof(void*)) {
      const auto* const array = reinterpret_cast<const Descriptor*>(at);
      if (is_descriptor(*array, end)) found.insert(array);
    }
  }
  return found;
}

bool is_static(const std::byte* data) {
  static const std::vector kAll = static_memory();
  return std::ranges::any_of(kAll, [&](std::span<const std::byte> memory) {
    return memory.data() <= data && data < std::to_address(memory.end());
  });
}

}  // namespace

FixedCells::FixedCells(const Element& first)
    : data_(first.data), type_(first.type), watch_(first.data) {
  add(first);
}

void FixedCells::find_names() {
  const bool is_on_stack = data_ > __builtin_frame_address(0);
  if (watch_.is_freed() || is_on_stack || is_static(data_)) return;
  const auto has_cells = [&](const Descriptor* array) { return array->data == data_; };
  const bool is_news = !std::exchange(was_sought_, true) &&
                       std::ranges::none_of(static_descriptors(false), has_cells);
  names_.clear();
  std::ranges::copy_if(static_descriptors(is_news), std::back_inserter(names_), has_cells);
  others_.clear();
  if (names_.empty()) return;
  for (const Descriptor* array : static_descriptors(false)) {
    if (array->data != nullptr && !has_cells(array)) others_.emplace_back(array, array->data);
  }
}

// A pointer may turn to any cells. So only an exchange among the names counts.
bool FixedCells::has_moved() const {
  if (watch_.is_freed()) return true;
  const auto has_cells = [&](const Descriptor* array) { return array->data == data_; };
  const auto has_anothers = [&](const Descriptor* array) {
    return std::ranges::any_of(others_, [&](auto& other) { return other.second == array->data; });
  };
  return std::ranges::none_of(names_, has_cells) && std::ranges::any_of(names_, has_anothers) &&
         std::ranges::any_of(others_, [&](auto& other) { return has_cells(other.first); });
}

bool FixedCells::is_replaced_by(const FixedCells& newer) const {
  return watch_.is_freed() && type_ == newer.type_;
}

}  // namespace polder::fortran
