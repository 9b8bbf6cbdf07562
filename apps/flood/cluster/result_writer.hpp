#pragma once

#include <functional>
#include <polder/polder.hpp>

#include "cluster/editor_mail.hpp"
#include "cluster/held_frames.hpp"
#include "core/results.hpp"

namespace flood {

// This worker's cells, alike in every superstep.
using GetCells = std::function<FinalCells(const polder::Step& step)>;

// Called only on the editor and on workers that hold cells.
using GetResults = std::function<const Results&()>;

// Called on the editor alone.
using GetTables = std::function<Tables(const polder::Step& step)>;

struct Occasion {
  Stage stage = Stage::kSoFar;
  const HeldFrames* frames = nullptr;  // that are to be written too
};

// The workers that hold the cells compress them, and write them too if they all see one folder.
// Otherwise the editor writes what they have compressed.
class ResultWriter {
 public:
  explicit ResultWriter(polder::Job& job);  // a declaration

  // `boxes` are by rank, tile the grid, and may be empty. It stands where a loop of the job may.
  void write(const GetResults& results, const Window& grid, std::span<const Window> boxes,
             const GetCells& cells, const GetTables& tables, const Occasion& occasion) const;

 private:
  class Writing;

  // From the editor, for the owner of a block.
  struct Order {
    BlockPlace place;
    BlockSizes sizes;  // for which there is room
    std::int32_t block;
    std::int32_t rank;
    std::int32_t turn;  // in which it goes to the editor, if that must write it
  };

  polder::Job& job_;
  EditorMail<char> bytes_mail_;
  EditorMail<Order> orders_mail_;
  polder::List<float> pieces_;  // of this worker's blocks, that others hold
  polder::List<char> labels_;   // on the editor: each block's Label and summary
  polder::List<Order> orders_;
  polder::State<std::int32_t> turns_;
  polder::State<std::uint64_t> draft_;
  polder::State<std::int32_t> all_agree_;
};

}  // namespace flood
