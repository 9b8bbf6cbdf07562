#pragma once

#include <functional>
#include <polder/polder.hpp>
#include <string>
#include <vector>

#include "core/window.hpp"

namespace flood {

// A closed pod array in which each worker holds several planes over a window of the grid. Windows
// may overlap, which is how a block comes to own its halo. The planes' rows are interleaved, so
// that a run of rows is one box, for one transfer, and one stream of memory.
class Sheets {
 public:
  // Within a pod, all windows that are not empty must span the same columns.
  Sheets(polder::Job& job, std::string name, Index planes,
         const std::function<Window(int pod, int worker)>& window_of);

  // The cells of `window` in one worker's sheet, less the first row's first `skipped` planes.
  polder::Part<float, 2> part(int pod, int worker, const Window& window, Index skipped = 0) const {
    return array_.part(pod, box(sheet(pod, worker), window, skipped));
  }

  // This worker's planes, in which `changed` may be written.
  std::vector<Plane<float>> update(const polder::Step& step, std::span<const Window> changed) const;

  // `other` has the same planes and windows.
  void copy_to(const polder::Step& step, const Sheets& other) const;

  // Arrives, and this level's transfers carry only these cells.
  void arrive_with(const polder::Step& step, std::span<const Window> cells) const;

 private:
  struct Sheet {
    Window window;
    Index first_line = 0;
  };

  const Sheet& sheet(int pod, int worker) const { return sheets_[pod * workers_ + worker]; }
  polder::Box<2> box(const Sheet& sheet, const Window& window, Index skipped = 0) const;
  std::vector<polder::Box<2>> boxes_in(const Sheet& sheet, std::span<const Window> windows) const;

  Index planes_;
  int workers_;
  std::vector<Sheet> sheets_;  // by rank
  polder::Array<float, 2> array_;
};

// Tiles of these lengths, one after another.
polder::Layout<1> tiles_of(const std::vector<Index>& lengths);

}  // namespace flood
