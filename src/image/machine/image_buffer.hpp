#pragma once

#include <string_view>

#include "image/machine/address_space.hpp"

namespace polder::image {

// Bytes of the host that lie in the image's memory. So the program can read them, and a save takes
// only their changed pages. This is a handle: its owner frees them by resizing to zero.
class ImageBuffer {
 public:
  std::string_view bytes() const { return {at(address_), size_}; }
  void resize(AddressSpace& memory, std::size_t size);  // new bytes are zero
  void write(AddressSpace& memory, std::size_t offset, std::string_view bytes);

  POLDER_FIELDS(address_, size_, capacity_)

 private:
  Address address_ = 0;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace polder::image
