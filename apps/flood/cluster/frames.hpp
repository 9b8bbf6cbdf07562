#pragma once

#include <filesystem>
#include <polder/zarr.hpp>

#include "cluster/fields.hpp"
#include "core/results.hpp"

namespace flood {

struct FrameStore {
  std::filesystem::path folder;
  // The files that show a frame to readers, given the .zarray of the depths so far.
  std::function<StoreFiles(Index frame, double time, const std::string& zarray)> describe;
};

// Writes the depth as the forecast runs. Each worker writes the cells that it owns from where they
// lie, so frames add nothing to saves or logs.
class Frames {
 public:
  Frames(polder::Job& job, const Problem& problem, const Fields& fields, FrameStore store);

  // All workers call this, between two stretches.
  void write(double time);

  // Frames of chosen time steps are shown once their period stands.
  void settle(const polder::Step& outer, bool stands) const;

 private:
  polder::Job& job_;
  const Fields& fields_;
  FrameStore store_;
  polder::zarr::Mosaic mosaic_;
  std::optional<polder::zarr::Drafts> drafts_;
};

}  // namespace flood
