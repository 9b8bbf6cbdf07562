#include "mpi/core/datatype.hpp"

#include "mpi/core/elements.hpp"

namespace polder::mpi {
namespace {

MPI_Aint checked_count(MPI_Aint count) {
  if (count < 0) fail("the count %ld is negative", count);
  return count;
}

Handles<Datatype> predefined_types() {
  Handles<Datatype> types(MPI_CHAR, "datatype");
  for_each_element([&]<class T>(MPI_Datatype handle, T) {
    types.predefine(handle, {.blocks = {{0, sizeof(T)}},
                             .size = sizeof(T),
                             .upper = sizeof(T) + -sizeof(T) % kAlignment<T>,
                             .alignment = kAlignment<T>,
                             .element = handle});
  });
  types[MPI_SHORT_INT].blocks = {{0, sizeof(short)}, {alignof(int), sizeof(int)}};
  return types;
}

}  // namespace

Handles<Datatype>& datatypes() {
  static auto& types = immortal(predefined_types());
  return types;
}

void Datatype::append(const Datatype& part, MPI_Aint count, MPI_Aint offset) {
  if (checked_count(count) == 0) return;
  const MPI_Aint last = offset + (count - 1) * part.extent();
  const MPI_Aint part_lower = std::min(offset, last) + part.lower;
  const MPI_Aint part_upper = std::max(offset, last) + part.upper;
  const bool is_first = !is_resized && (blocks.empty() || part.is_resized);
  if (is_first || is_resized == part.is_resized) {
    lower = is_first ? part_lower : std::min(lower, part_lower);
    upper = is_first ? part_upper : std::max(upper, part_upper);
  }
  is_resized |= part.is_resized;
  element = blocks.empty() || element == part.element ? part.element : MPI_DATATYPE_NULL;
  alignment = std::max(alignment, part.alignment);
  size += count * part.size;

  const auto add = [&](MPI_Aint start, MPI_Aint length) {
    if (blocks.empty() || blocks.back().offset + blocks.back().size != start)
      blocks.push_back({start, 0});
    blocks.back().size += length;
  };
  if (part.is_dense()) return add(offset + part.blocks[0].offset, count * part.size);
  for (MPI_Aint number = 0; number < count; ++number) {
    for (const Block& block : part.blocks)
      add(offset + number * part.extent() + block.offset, block.size);
  }
}

void Datatype::resize(MPI_Aint new_lower, MPI_Aint extent) {
  lower = new_lower;
  upper = new_lower + extent;
  is_resized = true;
}

Buffer::Buffer(const void* address, MPI_Aint count, MPI_Datatype type)
    : address_(reinterpret_cast<std::uintptr_t>(address)),
      count_(checked_count(count)),
      type_(datatypes().shared(count == 0 && type == MPI_DATATYPE_NULL ? MPI_BYTE : type)) {
  if (address == MPI_IN_PLACE && count > 0) fail("MPI_IN_PLACE is not allowed for this buffer");
}

Buffer Buffer::part(MPI_Aint first, MPI_Aint count) const {
  Buffer part = *this;
  part.address_ += first * type_->extent();
  part.count_ = checked_count(count);
  return part;
}

void Buffer::for_each_block(auto visit) const {
  const auto at = [&](MPI_Aint offset) { return reinterpret_cast<char*>(address_ + offset); };
  if (type_->is_dense()) return visit(at(type_->blocks[0].offset), size());
  for (MPI_Aint number = 0; number < count_; ++number) {
    for (const Datatype::Block& block : type_->blocks)
      visit(at(number * type_->extent() + block.offset), block.size);
  }
}

void Buffer::append_to(std::string& bytes) const {
  for_each_block([&](const char* block, std::size_t size) { bytes.append(block, size); });
}

std::string Buffer::packed() const {
  std::string bytes;
  append_to(bytes);
  return bytes;
}

void Buffer::unpack(std::string_view bytes) const {
  if (bytes.size() > size())
    fail("a message of %zu bytes does not fit its buffer of %zu", bytes.size(), size());
  for_each_block(
      [&](char* block, std::size_t size) { bytes.remove_prefix(bytes.copy(block, size)); });
}

}  // namespace polder::mpi
