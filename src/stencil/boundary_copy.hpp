// Cells as they were at the end of a superstep, where their team has run on into the next. With the
// storage's other cells they make up what a save holds.
#pragma once

#include "stencil/field_storage.hpp"

namespace polder::stencil {

class BoundaryCopy {
 public:
  explicit BoundaryCopy(const FieldStorage& storage) : storage_(storage) {}

  // Makes room for all of the storage's cells. It takes no memory until that is used.
  void reserve();

  // Of every field and record, so many steps after the storage's present. Any thread may call it.
  void add(const Box3& box, Index steps_ahead);
  void clear();  // keeps the memory, since fresh pages are dear

  // While it is shown, its cells are the storage's present, and it holds those that were there. No
  // kernel may run.
  void show(bool is_shown);

  // `cells` has the rows of `box` of that field, end to end. Overwrites those that it has.
  void patch(std::size_t field, const Box3& box, std::byte* cells) const;

 private:
  struct Piece {
    std::size_t field = 0;
    Box3 box;
    std::size_t start = 0;
  };

  const FieldStorage& storage_;
  std::vector<Piece> pieces_;
  std::mutex mutex_;
  Pages memory_;
  std::size_t used_bytes_ = 0;
  bool is_shown_ = false;
};

}  // namespace polder::stencil
