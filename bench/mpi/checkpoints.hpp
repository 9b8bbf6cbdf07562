#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "mpi/world.hpp"

namespace bench {

// One rank's state at one step, in a mapped file that outlives the process.
class Image {
 public:
  Image(const std::filesystem::path& path, std::size_t value_count);
  ~Image();
  Image(const Image&) = delete;
  Image& operator=(const Image&) = delete;

  // Zero while the values are not whole.
  std::int64_t step() const;
  void set_step(std::int64_t step);
  std::span<float> values() const;

 private:
  std::size_t size_bytes_;
  std::int64_t* mapping_;
};

// Partner checkpoints in the manner of SCR. Each rank keeps its own state, and that of its ward:
// the rank in the same place on the machine before. Two slots take turns, so one is always whole.
class Checkpoints {
 public:
  using Copy = std::function<void(std::int64_t step, std::span<float> values)>;

  // Collective, as are all calls.
  Checkpoints(const World& world, const std::filesystem::path& folder, std::size_t value_count,
              double crash_gap_s);

  // Hands `load` the newest state that every rank can get, and repairs its lost copies. Returns its
  // step, or 0 if there is none.
  std::int64_t restore(const Copy& load);

  // Saves if this step is nearer to the best moment than the next chance, `stride` steps on.
  void save_if_due(std::int64_t step, std::int64_t stride, const Copy& store);

  void finish();

 private:
  struct Slot {
    std::optional<Image> own;
    std::optional<Image> ward;
  };
  struct Held {
    std::int64_t own;
    std::int64_t ward;
  };
  // Whole numbers, so that every rank gets the same sums and picks the same interval.
  struct Spent {
    std::int64_t saving_us = 0;
    std::int64_t working_us = 0;
  };

  int partner_of(int rank) const { return (rank + ranks_per_machine_) % world_.size; }
  std::int64_t whole_step(std::span<const Held> held) const;
  void repair(Slot& slot, std::span<const Held> held, std::int64_t step);
  void settle();

  const World& world_;
  double crash_gap_s_;
  int ranks_per_machine_ = 0;
  int ward_ = 0;
  std::array<Slot, 2> slots_;
  std::size_t newest_ = 0;

  std::int64_t first_step_ = 0;  // of this launch
  std::int64_t saved_step_ = 0;
  std::int64_t interval_ = 100;  // steps, until a save has been timed
  std::int64_t saves_ = 0;
  Clock::time_point working_since_;
  Spent spent_;
  Spent spent_by_all_;
  MPI_Request agreement_ = MPI_REQUEST_NULL;
};

}  // namespace bench
