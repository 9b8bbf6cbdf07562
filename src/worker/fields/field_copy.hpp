// A worker's box of a field as it is published, for its agent and its partner to answer reads from.
#pragma once

#include "model/version.hpp"
#include "polder/core.hpp"

namespace polder::worker {

class FieldCopy {
 public:
  static constexpr std::uint64_t kFirstCell = sizeof(std::uint64_t);  // its place in the space

  void note_change() { is_stale_ = true; }
  void note_change(ByteSpan span);
  bool is_of(const Box<3>& box) const { return !is_stale_ && box == box_; }  // but for a few cells

  // `cells` may differ from those of the last call only as noted, or in their box.
  const Version& update(const core::RawView& cells, std::size_t element_size, Allocator& allocator);

 private:
  Version version_;
  Box<3> box_;
  bool is_stale_ = true;
  std::vector<std::uint64_t> changed_words_;
  std::uint64_t patchable_bytes_ = 0;  // after which a new copy is cheaper
};

}  // namespace polder::worker
