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
  void pop(const void* address) { popped_.emplace_back(address, next_number_ + push_count()); }

  int number_of(const void* address) const;  // of the newest area there
  std::span<char> part_of(int number, int offset, int size) const;

  int push_count() const { return std::ssize(pushed_); }
  int pop_count() const { return std::ssize(popped_); }

  // A process registers a null address for every area in which it has no part, and cannot tell
  // which of those a pop means. So `agree` sets each number to the greatest of all processes.
  void apply(const std::function<void(std::span<int>)>& agree);

 private:
  int newest(const void* address, int before, std::span<const int> but_for = {}) const;

  std::map<int, std::span<char>> areas_;
  std::map<const void*, std::vector<int>> numbers_;  // the newest last
  int next_number_ = 0;
  std::vector<std::span<char>> pushed_;
  std::vector<std::pair<const void*, int>> popped_;  // with the number of the next push
};

}  // namespace polder::mpi
