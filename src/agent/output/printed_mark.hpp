// Which parts of a job's output are printed. The job has one such mark, whoever prints.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace polder {

// A plain value, which its file holds as it is.
class PrintedMark {
 public:
  // Bytes of one run's output.
  struct Stretch {
    std::uint64_t run = 0;
    std::uint64_t from = 0;
    std::uint64_t to = 0;

    auto operator<=>(const Stretch&) const = default;
  };

  // An empty one shows that the run's lines are due from there on.
  void add(Stretch stretch);
  void add(const PrintedMark& other);

  // Where the run's next line is due. None if nothing is known of the run.
  std::optional<std::uint64_t> end_of(std::uint64_t run) const;

  // The first part of `stretch` that is not printed. Empty if there is none.
  Stretch first_new(Stretch stretch) const;

  // Or has given up a gap that goes beyond. Runs after `last_run` do not count.
  bool has_printed_beyond(std::uint64_t run, std::uint64_t byte, std::uint64_t last_run) const;

  bool is_well_formed() const;

  std::uint64_t gaps = 0;  // that were given up
  std::uint64_t reported_gaps = 0;

 private:
  std::span<const Stretch> stretches() const;

  std::uint64_t count_ = 0;
  std::array<Stretch, 64> stretches_{};  // in order, and apart. The oldest make room
};

}  // namespace polder
