#pragma once

#include <bit>
#include <cstring>
#include <map>
#include <mutex>

#include "core/problem.hpp"
#include "core/results.hpp"

namespace flood {

// One of FinalCells.
struct FinalCell {
  float bed, depth, east, south, east_velocity, south_velocity;
  float greatest_depth, arrival_time, greatest_speed, greatest_hazard, peak_time, time_flooded,
      peak_height, breached_bed;
};

// What a forecast hands over.
struct Kept {
  std::vector<Report> reports;
  std::vector<FinalCell> cells;               // with an arrival time of 0 where no water came
  bool is_shared = true;                      // or else the editor must write it all
  std::map<std::string, std::string> frames;  // the files of those that were held
};

// Results that stay in memory.
class KeptResults final : public Results {
 public:
  // Any number of these, on any threads, may fill one `kept`, which has room for all cells.
  KeptResults(const Problem& problem, Kept& kept)
      : problem_(problem), blocks_(problem.grid()), kept_(kept) {}

  const Blocks& blocks() const override { return blocks_; }

  bool reads(FinalCells::Values FinalCells::*) const override { return true; }

  PackedBlock pack(const FinalCells& block) const override {
    PackedBlock packed;
    for_each_cell(block.window(), [&](Index row, Index column) {
      std::array<float, FinalCells::kPlanes.size()> values{};
      std::ranges::transform(FinalCells::kPlanes, values.begin(), [&](auto plane) {
        return (block.*plane).data ? *(block.*plane).at(row, column) : 0;
      });
      auto cell = std::bit_cast<FinalCell>(values);
      if (cell.greatest_depth < problem_.dry_depth) cell.arrival_time = 0;
      packed.body.append(reinterpret_cast<const char*>(&cell), sizeof cell);
    });
    return packed;
  }

  std::vector<BlockPlace> place(std::span<const BlockSizes> sizes) const override {
    return std::vector<BlockPlace>(sizes.size());
  }

  std::unique_ptr<Draft> draft(std::uint64_t) const override {
    return std::make_unique<Keeper>(*this);
  }

 private:
  struct Keeper final : Draft {
    explicit Keeper(const KeptResults& results) : results(results) {}

    void begin() const override {}
    bool is_visible() const override { return results.kept_.is_shared; }
    bool contribute(int, const std::function<void()>& write) const override {
      write();
      return true;
    }
    void write_block(Index block, const BlockPlace&, std::string_view body) const override {
      const Window window = results.blocks_.window(block);
      const Plane<FinalCell> cells{results.kept_.cells.data(), results.problem_.grid()};
      const std::size_t row_bytes = body.size() / window.rows();
      for (Index row = 0; row < window.rows(); ++row) {
        std::memcpy(cells.at(window.top + row, window.left), &body[row * row_bytes], row_bytes);
      }
    }
    void write_in_frames(const std::string& name, std::string_view bytes) const override {
      static std::mutex mutex;
      const std::scoped_lock lock(mutex);
      results.kept_.frames[name] = bytes;
    }
    void write_rest(const Tables& tables, std::span<const BlockPlace>,
                    std::span<const std::string>) const override {
      results.kept_.reports = tables.reports;
    }
    bool publish(int) const override { return true; }
    void discard() const override {}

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
