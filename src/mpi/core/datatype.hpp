// Where the bytes of a message lie in a program's memory.
#pragma once

#include <string>

#include "mpi.h"
#include "mpi/core/handles.hpp"

namespace polder::mpi {

struct Datatype {
  struct Block {
    MPI_Aint offset = 0;
    MPI_Aint size = 0;
  };

  std::vector<Block> blocks;  // in the order in which they travel
  MPI_Aint size = 0;
  MPI_Aint lower = 0;
  MPI_Aint upper = 0;
  MPI_Aint alignment = 1;
  bool is_resized = false;  // so its bounds count before those of other parts
  MPI_Datatype element =
      MPI_DATATYPE_NULL;  // the predefined type of all its parts, if there is one

  MPI_Aint extent() const { return upper - lower; }
  bool is_dense() const { return blocks.size() == 1 && size == extent(); }

  // Adds `count` of `part`, one after another, from the offset on.
  void append(const Datatype& part, MPI_Aint count, MPI_Aint offset);
  void resize(MPI_Aint new_lower, MPI_Aint extent);
};

Handles<Datatype>& datatypes();

inline int int_or_undefined(std::uint64_t count) {
  return std::in_range<int>(count) ? static_cast<int>(count) : MPI_UNDEFINED;
}

// Some elements in a program's memory.
class Buffer {
 public:
  Buffer() : Buffer(nullptr, 0) {}
  Buffer(const void* address, MPI_Aint count, MPI_Datatype type = MPI_BYTE);
  explicit Buffer(std::string_view bytes) : Buffer(bytes.data(), std::ssize(bytes)) {}

  std::size_t size() const { return count_ * type_->size; }  // in bytes
  Buffer part(MPI_Aint first, MPI_Aint count) const;         // in elements

  void append_to(std::string& bytes) const;
  std::string packed() const;
  void unpack(std::string_view bytes) const;  // which may be fewer than it holds

 private:
  void for_each_block(auto visit) const;

  std::uintptr_t address_;  // as a number, since offsets from MPI_BOTTOM are addresses
  MPI_Aint count_;
  std::shared_ptr<const Datatype> type_;
};

}  // namespace polder::mpi
