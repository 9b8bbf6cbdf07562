#include "mpi/core/operation.hpp"

#include <cstring>

#include "mpi/core/elements.hpp"

namespace polder::mpi {
namespace {

template <class T>
Combine elementwise(auto operation) {
  return [operation](const std::string& lower, std::string& higher) {
    const char* const first = lower.data();
    char* const second = higher.data();
    for (std::size_t at = 0, size = lower.size(); at < size; at += sizeof(T)) {
      T left;
      T right;
      std::memcpy(&left, first + at, sizeof(T));
      std::memcpy(&right, second + at, sizeof(T));
      right = static_cast<T>(operation(left, right));
      std::memcpy(second + at, &right, sizeof(T));
    }
  };
}

template <class Value, class Index>
Combine predefined(MPI_Op operation, Located<Value, Index>) {
  using T = Located<Value, Index>;
  if (operation != MPI_MAXLOC && operation != MPI_MINLOC) return nullptr;
  return elementwise<T>([operation](T a, T b) {
    if (a.value == b.value) return a.index < b.index ? a : b;
    return (operation == MPI_MAXLOC ? a.value > b.value : a.value < b.value) ? a : b;
  });
}

template <class T>
Combine predefined(MPI_Op operation, T) {
  // Integers wrap around.
  using Number = std::conditional_t<std::is_integral_v<T>, std::uint64_t, T>;
  if (operation == MPI_SUM) return elementwise<T>(std::plus<Number>());
  if (operation == MPI_PROD) return elementwise<T>(std::multiplies<Number>());
  if constexpr (std::totally_ordered<T>) {
    if (operation == MPI_MAX) return elementwise<T>([](T a, T b) { return a < b ? b : a; });
    if (operation == MPI_MIN) return elementwise<T>([](T a, T b) { return b < a ? b : a; });
  }
  if constexpr (std::is_integral_v<T>) {
    if (operation == MPI_LAND) return elementwise<T>(std::logical_and<bool>());
    if (operation == MPI_LOR) return elementwise<T>(std::logical_or<bool>());
    if (operation == MPI_LXOR) return elementwise<T>(std::not_equal_to<bool>());
    if (operation == MPI_BAND) return elementwise<T>(std::bit_and<T>());
    if (operation == MPI_BOR) return elementwise<T>(std::bit_or<T>());
    if (operation == MPI_BXOR) return elementwise<T>(std::bit_xor<T>());
  }
  return nullptr;
}

// Packed elements, laid out as in a program's memory.
class Spread {
 public:
  Spread(const std::string& packed, int count, MPI_Datatype handle) {
    const Datatype& type = datatypes()[handle];
    MPI_Aint begin = std::min(type.lower, type.upper);
    MPI_Aint end = std::max(type.lower, type.upper);
    for (const Datatype::Block& block : type.blocks) {
      begin = std::min(begin, block.offset);
      end = std::max(end, block.offset + block.size);
    }
    const MPI_Aint last = (count - 1) * type.extent();
    begin = (begin + std::min(last, 0L)) & -MPI_Aint{alignof(std::max_align_t)};
    memory_.resize(end + std::max(last, 0L) - begin);
    origin_ = reinterpret_cast<char*>(reinterpret_cast<std::uintptr_t>(memory_.data()) - begin);
    buffer_ = Buffer(origin_, count, handle);
    buffer_.unpack(packed);
  }

  char* origin() const { return origin_; }
  std::string packed() const { return buffer_.packed(); }

 private:
  std::vector<char> memory_;
  char* origin_;
  Buffer buffer_;
};

Handles<MPI_User_function*> predefined_operations() {
  Handles<MPI_User_function*> operations(MPI_MAX, "operation");
  for (MPI_Op handle = MPI_MAX; handle <= MPI_MINLOC; ++handle)
    operations.predefine(handle, nullptr);
  return operations;
}

}  // namespace

Handles<MPI_User_function*>& operations() {
  static auto& operations = immortal(predefined_operations());
  return operations;
}

Combine combination(MPI_Op operation, MPI_Datatype type) {
  if (MPI_User_function* const function = operations()[operation]) {
    return [function, type](const std::string& lower, std::string& higher) mutable {
      if (lower.empty()) return;
      int count = std::ssize(lower) / datatypes()[type].size;
      const Spread result(higher, count, type);
      function(Spread(lower, count, type).origin(), result.origin(), &count, &type);
      higher = result.packed();
    };
  }
  Combine combine;
  const MPI_Datatype element = datatypes()[type].element;
  for_each_element([&](MPI_Datatype handle, auto value) {
    if (handle == element) combine = predefined(operation, value);
  });
  if (!combine) fail("the operation is not defined for this datatype");
  return combine;
}

}  // namespace polder::mpi
