#include "mpi/bsp/registrations.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "mpi/core/host.hpp"

namespace polder::mpi {

void Registrations::push(const void* address, int size) {
  if (size < 0) fail("the size %d is negative", size);
  pushed_.emplace_back(static_cast<char*>(const_cast<void*>(address)),
                       address != nullptr ? size : 0);
}

int Registrations::newest(const void* address, int before, std::span<const int> but_for) const {
  if (const auto found = numbers_.find(address); found != numbers_.end()) {
    for (const int number : std::views::reverse(found->second)) {
      if (number < before && std::ranges::count(but_for, number) == 0) return number;
    }
  }
  fail("the area is not registered. Call bsp_push_reg, and then bsp_sync");
}

int Registrations::number_of(const void* address) const { return newest(address, next_number_); }

std::span<char> Registrations::part_of(int number, int offset, int size) const {
  const std::span<char> area = areas_.at(number);
  if (long{offset} + size > std::ssize(area))
    fail("a put or get of %d bytes at %d leaves an area of %zu", size, offset, area.size());
  return area.subspan(offset, size);
}

void Registrations::apply(const std::function<void(std::span<int>)>& agree) {
  for (const std::span<char> area : std::exchange(pushed_, {})) {
    numbers_[area.data()].push_back(next_number_);
    areas_[next_number_++] = area;
  }
  if (popped_.empty()) return;
  std::vector<int> numbers;
  for (const auto& [address, before] : popped_)
    numbers.push_back(address != nullptr ? newest(address, before, numbers) : -1);
  agree(numbers);
  auto next = numbers.begin();
  for (const auto& [address, before] : std::exchange(popped_, {})) {
    const int agreed = *next++;
    const int number = agreed >= 0 ? agreed : newest(nullptr, before);
    if (std::erase(numbers_[address], number) == 0)
      fail("the processes have not called bsp_pop_reg for the same areas, in the same order");
    if (numbers_[address].empty()) numbers_.erase(address);
    areas_.erase(number);
  }
}

}  // namespace polder::mpi
