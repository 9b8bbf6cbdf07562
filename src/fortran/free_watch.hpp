// Tells whether the program has given memory back, which no call to Polder would show.
#pragma once

#include <atomic>
#include <cstdint>

namespace polder::fortran {

class FreeWatch {
 public:
  explicit FreeWatch(const void* byte);
  FreeWatch(const FreeWatch&) = delete;
  ~FreeWatch();

  // Whether any thread has since freed or reallocated the block that has this byte.
  bool is_freed() const { return is_freed_; }
  // For a variable that begins at this byte: it lives on if the program's next block of its size
  // gets the same place, as with `deallocate` and `allocate`.
  void add_to_size(std::size_t bytes) { size_ += bytes; }

 private:
  static void note_end_of(void* block);
  static void note_birth_of(void* block, std::size_t bytes);
  static void* allocate(std::size_t bytes);
  static void free(void* block);
  static void* reallocate(void* block, std::size_t bytes);

  std::uintptr_t address_;
  std::atomic<std::size_t> size_ = 0;
  std::atomic<bool> is_freed_ = false;
};

}  // namespace polder::fortran
