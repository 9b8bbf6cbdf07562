#include "model/operations.hpp"

#include <algorithm>

namespace polder {
namespace {

template <class T>
T wrapping_sum(T a, T b) {
  if constexpr (std::is_integral_v<T>) {
    using Unsigned = std::make_unsigned_t<T>;
    return static_cast<T>(static_cast<Unsigned>(a) + static_cast<Unsigned>(b));
  } else {
    return a + b;
  }
}

template <class T, class Combine>
void combine_each(std::byte* cells, Bytes values, Combine combine) {
  for (std::size_t at = 0; at < values.size(); at += sizeof(T)) {
    const T result = combine(load_unaligned<T>(cells + at), load_unaligned<T>(&values[at]));
    std::memcpy(cells + at, &result, sizeof result);
  }
}

}  // namespace

void apply_operation(Operation operation, core::Type type, std::byte* cells, Bytes values) {
  if (operation == Operation::kPut) return copy_bytes(values, cells);
  with_number_type(type, [&]<class T>(T) {
    if (operation == Operation::kAdd) {
      combine_each<T>(cells, values, [](T a, T b) { return wrapping_sum(a, b); });
    } else if (operation == Operation::kMin) {
      combine_each<T>(cells, values, [](T a, T b) { return std::min(a, b); });
    } else {
      combine_each<T>(cells, values, [](T a, T b) { return std::max(a, b); });
    }
  });
}

}  // namespace polder
