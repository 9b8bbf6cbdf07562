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
  Frames(polder::Job& job, const Problem& problem, const Fields& fields, const FrameStore& store,
         std::optional<polder::Point<2>> chunk);

  // Goes on after the frames of the program whose save was taken over. Returns how many they are.
  Index inherit() const { return mosaic_.inherit(job_); }
  void inherit_drafts() const { drafts_->inherit(job_); }

  // All workers call this, between two stretches. A frame that `stands` cannot be taken back.
  void write(double time, bool stands);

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
