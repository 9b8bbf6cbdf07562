#include "model/operations.hpp"

namespace polder {

void apply_operation(Operation operation, core::Type type, std::byte* cells, Bytes values) {
  if (operation == Operation::kPut) return copy_bytes(values, cells);
  with_number_type(type, [&]<class T>(T) {
    with_combiner(operation, core::element_of<T>().type, sizeof(T), [&](auto combine) {
      for (std::size_t at = 0; at < values.size(); at += sizeof(T))
        combine(cells + at, &values[at]);
    });
  });
}

}  // namespace polder
