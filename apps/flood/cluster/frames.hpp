#pragma once

#include <polder/zarr.hpp>

#include "cluster/fields.hpp"
#include "cluster/held_frames.hpp"

namespace flood {

// Writes the depth as the forecast runs. Each worker writes the cells that it owns from where they
// lie, so frames add nothing to saves or logs. That takes a shared folder, or else they are held.
class Frames {
 public:
  Frames(polder::Job& job, const Problem& problem, const Fields& fields, const FrameStore& store,
         std::optional<polder::Point<2>> chunk, bool is_inherited);

  // Goes on after the frames of the program whose save was taken over. Returns how many they are.
  Index inherit() const { return mosaic_.inherit(job_); }
  void inherit_drafts() const { drafts_->inherit(job_); }

  // All workers of a new forecast call the first in a superstep of the job, and then the second,
  // which writes the first frame.
  void offer_folder(const polder::Step& step) const;
  void begin(const Problem& problem);

  const HeldFrames* held() const { return held_ ? &*held_ : nullptr; }

  // All workers call this, between two stretches. A frame that `stands` cannot be taken back.
  void write(double time, bool stands);

  // Frames of chosen time steps are shown once their period stands.
  void settle(const polder::Step& outer, bool stands) const;

  // In place of those two, inside an advance. The first is for the survey before a review.
  void survey_in_passing(const polder::Step& review, double time) const;
  void write_in_passing(const polder::Step& review, double time);
  void keep_in_passing(const polder::Step& review) const;

 private:
  HeldFrames::Fill cells_in(const polder::Step& step) const;
  void add(std::span<const Window> boxes, double time, bool stands, const polder::Step* review);
  void hold(double time, bool stands) const;
  void add_held(const polder::Step& step, double time) const;

  polder::Job& job_;
  const Fields& fields_;
  FrameStore store_;
  polder::Point<2> chunk_;
  polder::zarr::Mosaic mosaic_;
  std::optional<polder::zarr::Drafts> drafts_;
  std::optional<HeldFrames> held_;  // until the folder is found to be shared
};

}  // namespace flood
