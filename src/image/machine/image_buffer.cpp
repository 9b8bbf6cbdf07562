#include "image/machine/image_buffer.hpp"

#include <sys/mman.h>

#include <bit>
#include <new>

namespace polder::image {

void ImageBuffer::resize(AddressSpace& memory, std::size_t size) {
  if (size == 0) {
    memory.unmap(address_, capacity_);
    *this = {};
  } else if (size > capacity_) {
    const std::size_t capacity = std::bit_ceil(size);
    const long address = capacity_ == 0 ? memory.map(0, capacity, PROT_READ | PROT_WRITE, 0)
                                        : memory.resize(address_, capacity_, capacity);
    if (address < 0) throw std::bad_alloc();
    address_ = address;
    capacity_ = capacity;
  } else if (size < size_) {
    std::fill(at(address_ + size), at(address_ + size_), 0);
  }
  size_ = size;
}

void ImageBuffer::write(AddressSpace& memory, std::size_t offset, std::string_view bytes) {
  if (offset + bytes.size() > size_) resize(memory, offset + bytes.size());
  bytes.copy(at(address_ + offset), bytes.size());
}

}  // namespace polder::image
