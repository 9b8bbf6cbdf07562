#include "mpi/bsp/registrations.hpp"

#include <utility>

#include "mpi/core/host.hpp"

namespace polder::mpi {

void Registrations::push(const void* address, int size) {
  if (size < 0) fail("the size %d is negative", size);
  pushed_.emplace_back(static_cast<char*>(const_cast<void*>(address)),
                       address != nullptr ? size : 0);
}

int Registrations::number_of(const void* address, std::size_t newer) const {
  const auto found = numbers_.find(address);
  if (found == numbers_.end() || found->second.size() <= newer)
    fail("the area is not registered. Call bsp_push_reg, and then bsp_sync");
  return found->second.rbegin()[newer];
}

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
  std::map<const void*, std::size_t> earlier;
  for (const void* address : popped_)
    numbers.push_back(address != nullptr ? number_of(address, earlier[address]++) : -1);
  agree(numbers);
  auto next = numbers.begin();
  for (const void* address : std::exchange(popped_, {})) {
    const int agreed = *next++;
    const int number = agreed >= 0 ? agreed : number_of(nullptr);
    if (std::erase(numbers_[address], number) == 0)
      fail("the processes have not called bsp_pop_reg for the same areas, in the same order");
    if (numbers_[address].empty()) numbers_.erase(address);
    areas_.erase(number);
  }
}

}  // namespace polder::mpi
