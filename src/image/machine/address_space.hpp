// The memory of the program in an image. Its addresses depend on the program's calls alone.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "image/gate.hpp"
#include "model/ids.hpp"
#include "polder/elements.hpp"

namespace polder::image {

using Address = std::uintptr_t;

template <class T = char>
T* at(Address address) {
  return reinterpret_cast<T*>(address);
}

// Calls that return `long` answer as Linux does: with an error's negative number, if they fail.
class AddressSpace {
 public:
  // While it lives, the host can read and write these addresses, whatever the program may.
  class Opening {
   public:
    Opening(AddressSpace& memory, Address begin, Address end);
    Opening(const Opening&) = delete;
    ~Opening() { memory_.apply_protections(); }

   private:
    AddressSpace& memory_;
  };

  // Fresh zeros. Of the flags of mmap, only those that fix the address and MAP_NORESERVE count.
  long map(Address address, std::size_t size, int protection, int flags);
  long unmap(Address address, std::size_t size);
  long protect(Address address, std::size_t size, int protection);
  long resize(Address address, std::size_t size, std::size_t new_size);  // it may move
  long move_break(Address address);

  // All pages that may be other than zero. They stay readable until `apply_protections`.
  std::vector<core::Bytes> touched_pages();
  void apply_protections();

  // In a new process, once the fields have their saved values.
  void restore(const std::function<void()>& load_pages);

  POLDER_FIELDS(mappings_, break_)

 private:
  struct Mapping {
    Address end = 0;
    int protection = 0;
    POLDER_FIELDS(end, protection)
  };

  static constexpr Address kFirstBreak = (gate::kImageBegin + gate::kImageEnd) / 2;

  Address find_gap(std::size_t size) const;
  void split(Address address);
  std::map<Address, Mapping> forget(Address begin, Address end);
  void note(Address begin, Address end, int protection);

  std::map<Address, Mapping> mappings_;  // by their beginnings. Like neighbours are merged
  Address break_ = kFirstBreak;
  std::vector<Address> opened_;  // mappings that allow more than they should
};

}  // namespace polder::image
