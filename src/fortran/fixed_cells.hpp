// A variable that polder_keep gets without its name, and so keeps where it lies. A rollback cannot
// bring it back once it has moved, so that ends the job at the next boundary.
#pragma once

#include <utility>
#include <vector>

#include "fortran/free_watch.hpp"
#include "fortran/native.hpp"

namespace polder::fortran {

class FixedCells {
 public:
  explicit FixedCells(const Element& first);
  void add(const Element& next) { watch_.add_to_size(next.bytes().size()); }

  // Before a loop opens beside the keep. What the program does until then, a restart does again.
  void find_names();
  bool has_moved() const;
  bool is_same_as(const FixedCells& other) const { return data_ == other.data_ && !has_moved(); }
  // As when the program allocates an array anew, and keeps it again.
  bool is_replaced_by(const FixedCells& newer) const;

 private:
  const std::byte* data_;
  const Element::Type* type_;
  FreeWatch watch_;
  bool was_sought_ = false;
  // In static memory, as no others can be found. Any of these may be a mere pointer.
  std::vector<const Descriptor*> names_;
  std::vector<std::pair<const Descriptor*, const std::byte*>> others_;  // with the cells they had
};

}  // namespace polder::fortran
