#pragma once

#include <cstring>

#include "core/problem.hpp"
#include "core/results.hpp"

namespace flood {

// What a forecast hands over.
struct Kept {
  std::vector<Report> reports;
  std::vector<FinalCell> cells;  // with an arrival time of 0 where no water came
};

// Results that stay in memory.
class KeptResults final : public Results {
 public:
  // Any number of these, on any threads, may fill one `kept`, which has room for all cells.
  KeptResults(const Problem& problem, Kept& kept)
      : problem_(problem), blocks_(problem.grid()), kept_(kept) {}

  const Blocks& blocks() const override { return blocks_; }

  PackedBlock pack(const Plane<const FinalCell>& block) const override {
    PackedBlock packed{.summary = "-"};
    for (Index row = block.window.top; row < block.window.bottom; ++row) {
      for (FinalCell cell : std::span(block.at(row, block.window.left), block.window.columns())) {
        if (cell.greatest_depth < problem_.dry_depth) cell.arrival_time = 0;
        packed.body.append(reinterpret_cast<const char*>(&cell), sizeof cell);
      }
    }
    packed.sizes = {1, {static_cast<std::uint32_t>(packed.body.size())}};
    return packed;
  }

  std::unique_ptr<Draft> draft(std::uint64_t, std::span<const BlockSizes>) const override {
    return std::make_unique<Keeper>(*this);
  }

 private:
  struct Keeper final : Draft {
    explicit Keeper(const KeptResults& results) : results(results) {}

    void begin() const override {}
    bool is_visible() const override { return true; }
    bool contribute(int, const std::function<void()>& write) const override {
      write();
      return true;
    }
    void write_block(Index block, std::string_view body) const override {
      const Window window = results.blocks_.window(block);
      const Plane<FinalCell> cells{results.kept_.cells.data(), results.problem_.grid()};
      const std::size_t row_bytes = body.size() / window.rows();
      for (Index row = 0; row < window.rows(); ++row) {
        std::memcpy(cells.at(window.top + row, window.left), &body[row * row_bytes], row_bytes);
      }
    }
    void write_rest(const Tables& tables, std::span<const std::string>) const override {
      results.kept_.reports = tables.reports;
    }
    bool publish(int) const override { return true; }

    const KeptResults& results;
  };

  const Problem& problem_;
  Blocks blocks_;
  Kept& kept_;
};

inline Kept room_for(const Problem& problem) {
  return {.cells = std::vector<FinalCell>(problem.grid().size())};
}

}  // namespace flood
