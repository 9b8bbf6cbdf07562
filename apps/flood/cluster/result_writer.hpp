#pragma once

#include <functional>
#include <polder/polder.hpp>

#include "core/results.hpp"

namespace flood {

// Sets the cells of a window inside this worker's box, alike in every superstep.
using FillCells = std::function<void(const polder::Step& step, const Plane<FinalCell>& cells)>;

// Called on the editor alone.
using GetTables = std::function<Tables(const polder::Step& step)>;

// The workers that hold the cells compress them, and write them too if they all see one folder.
// Otherwise the editor writes what they have compressed.
class ResultWriter {
 public:
  explicit ResultWriter(polder::Job& job);  // a declaration

  // `boxes` are by rank, tile the grid, and may be empty. It stands where a loop of the job may.
  void write(const Results& results, std::span<const Window> boxes, const FillCells& fill,
             const GetTables& tables) const;

 private:
  class Writing;

  polder::Job& job_;
  polder::List<FinalCell> pieces_;  // of this worker's blocks, that others hold
  polder::List<BlockSizes> sizes_;  // of all blocks, in order of their owners
  polder::List<char> summaries_;    // the same, on the editor
  polder::State<std::uint64_t> draft_;
  polder::State<std::int32_t> all_agree_;
};

}  // namespace flood
