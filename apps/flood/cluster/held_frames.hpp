#pragma once

#include <polder/polder.hpp>

#include "cluster/frame_store.hpp"

namespace flood {

// The frames of a forecast whose machines do not share its folder. Any one disk may be lost, and
// no replay goes back far enough to make a frame again. So each worker keeps its cells of them,
// compressed, in its saved state, and they become files with the final results.
class HeldFrames {
 public:
  using Fill = std::function<void(const Plane<float>& values)>;

  // A declaration. `chunk` has the extents of the store's chunks.
  HeldFrames(polder::Job& job, const Window& grid, const Window& chunk, FrameStore store);

  // Whether the machines see different folders. All workers call the first in a superstep of the
  // job, and the second after it. That one fails the job if so many frames cannot be held.
  void offer_folder(const polder::Step& step) const;
  bool are_needed(double frames) const;

  // `cells` are this worker's. A frame waits until `settle` keeps or drops it.
  void add(const polder::Step& step, double time, const Window& cells, const Fill& fill) const;
  void settle(const polder::Step& step, bool stands) const;

  // Chunks count through all frames that stand. A worker gives its pieces of those from `first` to
  // before `end`, and the editor writes them from the pieces of all.
  Index chunk_count(const polder::Scope& scope) const;
  Index chunk_bytes() const { return static_cast<Index>(chunk_.size() * sizeof(float)); }
  std::vector<char> pieces(const polder::Step& step, Index first, Index end) const;
  void write_chunks(const Draft& draft, std::span<const char> pieces) const;

  std::vector<double> times(const polder::Step& step) const { return step.get(times_); }
  void describe(const Draft& draft, std::span<const double> times) const;

 private:
  std::filesystem::path probe() const;
  Window chunk_at(Index number) const;

  polder::Job& job_;
  Window grid_;
  Window chunk_;
  Index across_;
  Index in_a_frame_;  // chunks
  FrameStore store_;
  polder::State<std::int32_t> is_shared_;
  polder::State<Index> standing_;  // frames
  polder::List<double> times_;     // of those, and then of the waiting ones
  polder::List<char> kept_;
  polder::List<char> waiting_;
};

inline constexpr const char* kHeldFramesState = "held frames";

}  // namespace flood
