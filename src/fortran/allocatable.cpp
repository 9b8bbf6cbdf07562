#include "fortran/allocatable.hpp"

#include <cstdlib>
#include <utility>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "polder/error.hpp"

namespace polder::fortran {
namespace {

constexpr std::size_t kHasStrays = 64;  // added to the number of dimensions

}  // namespace

Allocatable::Allocatable(Descriptor& array, Descriptor::Type type)
    : array_(array), type_(type), at_first_(dimensions().begin(), dimensions().end()) {
  look();
}

bool Allocatable::has_own_type() const {
  const std::size_t kind = type_.element_bytes / (type_.family == Descriptor::kComplex ? 2 : 1);
  return type_.family >= Descriptor::kDerived ||
         (kind != 4 && (kind != 8 || type_.family == Descriptor::kLogical));
}

core::Bytes Allocatable::read() {
  const core::Bytes cells = look();
  const core::Bytes strays = strays_.bytes;
  if (!began_with_strays_ && std::ranges::equal(dimensions(), at_first_)) return cells;
  value_.assign(1, static_cast<char>(dimensions().size() + (strays.empty() ? 0 : kHasStrays)));
  value_.append(chars_in(std::as_bytes(dimensions())));
  value_.append(chars_in(cells)).append(chars_in(strays));
  if (value_.size() == bytes_at_first()) value_ += ' ';
  return bytes_in(value_);
}

void Allocatable::write(core::Bytes value) {
  std::vector<Dimension> wanted = began_with_strays_ ? std::vector<Dimension>() : at_first_;
  if (value.size() != bytes_at_first()) {
    const auto head = std::to_integer<std::size_t>(value[0]);
    if (head < kHasStrays) forget_strays();
    wanted.resize(head % kHasStrays);
    const std::span room = std::as_writable_bytes(std::span(wanted));
    std::ranges::copy(value.subspan(1, room.size()), room.begin());
    value = value.subspan(1 + room.size());
  }
  const std::size_t own_bytes = bytes_for(wanted);
  if (value.size() - own_bytes - strays_.bytes.size() > 1)
    throw UsageError("the save has other cells for an allocatable than the program keeps here");
  allocate(wanted);
  std::ranges::copy(value.first(own_bytes), look().begin());
  std::ranges::copy(value.subspan(own_bytes, strays_.bytes.size()), strays_.bytes.begin());
}

void Allocatable::find_strays() {
  if (array_.data == nullptr && last_seen_.watch && !last_seen_.watch->is_freed())
    strays_ = std::exchange(last_seen_, {});
  if (are_strays_freed()) forget_strays();
  began_with_strays_ = strays() != nullptr;
  look();
}

std::span<Allocatable::Dimension> Allocatable::dimensions() const {
  return {reinterpret_cast<Dimension*>(&array_ + 1), array_.data != nullptr ? type_.rank : 0U};
}

std::size_t Allocatable::bytes_for(std::span<const Dimension> all) const {
  std::size_t bytes = all.empty() ? 0 : type_.element_bytes;
  for (const Dimension& one : all) bytes *= std::max(one.upper - one.lower + 1, {});
  return bytes;
}

std::span<std::byte> Allocatable::look() {
  const std::span cells(array_.data, bytes_for(dimensions()));
  if (cells.empty()) {
    last_seen_.watch.reset();
  } else if (cells.data() != last_seen_.bytes.data() || !last_seen_.watch ||
             last_seen_.watch->is_freed()) {
    last_seen_.watch = std::make_unique<FreeWatch>(cells.data());
  }
  return last_seen_.bytes = cells;
}

// It stays in its place if it can, for the sake of pointers.
void Allocatable::allocate(std::span<const Dimension> wanted) {
  if (bytes_for(wanted) != bytes_for(dimensions()) || wanted.size() != dimensions().size()) {
    std::free(std::exchange(array_.data, nullptr));
    if (wanted.empty()) return;
    array_.data = static_cast<std::byte*>(std::malloc(bytes_for(wanted) + 1));
    if (array_.data == nullptr) throw std::bad_alloc();
  }
  array_ = {array_.data, 0, type_, type_.element_bytes};
  std::ranges::copy(wanted, dimensions().begin());
  for (const Dimension& one : wanted) array_.offset -= one.lower * one.stride;
}

}  // namespace polder::fortran
