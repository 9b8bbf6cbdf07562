#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

namespace polder::mpi {

// BSPlib's registered areas. All processes number theirs alike, in the order of their pushes.
class Registrations {
 public:
  // These take effect at the next `apply`.
  void push(const void* address, int size);
  void pop(const void* address) { popped_.push_back(address); }

  // The newest area at this address, but for some `newer` ones.
  int number_of(const void* address, std::size_t newer = 0) const;
  std::span<char> part_of(int number, int offset, int size) const;

  int push_count() const { return std::ssize(pushed_); }
  int pop_count() const { return std::ssize(popped_); }

  // A process registers a null address for every area in which it has no part, and cannot tell
  // which of those a pop means. So `agree` sets each number to the greatest of all processes.
  void apply(const std::function<void(std::span<int>)>& agree);

 private:
  std::map<int, std::span<char>> areas_;
  std::map<const void*, std::vector<int>> numbers_;  // the newest last
  int next_number_ = 0;
  std::vector<std::span<char>> pushed_;
  std::vector<const void*> popped_;
};

}  // namespace polder::mpi
