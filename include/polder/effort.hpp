#pragma once

#include <chrono>
#include <cstdint>

namespace polder::core {

// Where the time of a worker that steps a stencil has gone, for `--summary`.
struct Effort {
  std::int64_t useful_cells = 0;
  std::int64_t repeated_cells = 0;  // which their owner steps too
  std::chrono::nanoseconds stepping{};
  std::chrono::nanoseconds stepping_cores{};  // the same, summed over its threads
  std::chrono::nanoseconds stepping_cpu{};    // the part of that in which they ran
  std::chrono::nanoseconds packing{};
  std::chrono::nanoseconds planning{};
  std::chrono::nanoseconds waiting{};

  template <class Archive>
  void serialize(Archive& archive) {
    archive(useful_cells, repeated_cells, stepping, stepping_cores, stepping_cpu, packing, planning,
            waiting);
  }
};

}  // namespace polder::core
