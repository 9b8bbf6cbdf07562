// Keeps byte strings of any length in an allocator's largest pieces, cut into small cells. A slot
// of the arena keeps its size for good, so slots of another size could not reuse a save's memory.
#pragma once

#include <memory>
#include <vector>

#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder {

// Thread-safe, and lots may outlive it.
class CellStore {
  class Slabs;
  struct Slab;
  struct Cell {
    Slab* slab = nullptr;
    std::byte* bytes = nullptr;
  };

 public:
  class Lot {
   public:
    Lot(const CellStore& cell_store, Bytes bytes);
    Lot(const Lot&) = delete;
    Lot& operator=(const Lot&) = delete;
    ~Lot();

    std::size_t size() const { return size_; }
    void copy_to(std::span<std::byte> out) const;

   private:
    std::shared_ptr<Slabs> slabs_;
    std::vector<Cell> cells_;
    std::size_t size_;
  };

  explicit CellStore(Allocator& allocator);

  Allocator& allocator() const { return allocator_; }

 private:
  Allocator& allocator_;
  std::shared_ptr<Slabs> slabs_;
};

}  // namespace polder
