#pragma once

#include <filesystem>
#include <polder/zarr.hpp>

#include "cluster/strip.hpp"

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
  Frames(polder::Job& job, const Problem& problem, const std::vector<PodPlan>& pods,
         FrameStore store);

  // All workers call this, between two epochs' steps.
  void write(const Strip& strip, double time) const;

  // Frames of chosen time steps are shown once their period stands.
  void settle(const polder::Step& epoch, bool stands) const;

 private:
  FrameStore store_;
  polder::zarr::Mosaic mosaic_;
  std::optional<polder::zarr::Drafts> drafts_;
};

}  // namespace flood
