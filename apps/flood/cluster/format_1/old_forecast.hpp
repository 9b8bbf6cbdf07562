// The one migration of forecasts that were saved in format 1, when each worker held a strip of its
// pod in arrays. Only this folder knows that layout.
#pragma once

#include "cluster/format_1/old_clock.hpp"
#include "cluster/recorder.hpp"

namespace flood::format_1 {

struct OldAccount {
  Volume stored, inflow, rain, level, outflow;
};

struct GaugeEntry {
  std::uint32_t report = 0;
  std::uint32_t gauge = 0;
  GaugeReading reading;
};

class OldForecast {
 public:
  // Call it before any declaration. Nothing unless the job began with that release, and had come as
  // far as to hold water.
  static std::optional<OldForecast> take_over(polder::Job& job, const Problem& problem,
                                              std::optional<Index> exchange_every,
                                              bool keeps_results);

  Clock::Moment moment() const { return clock_.moment(); }
  bool owes_frame() const { return owes_frame_; }  // of that moment
  polder::Point<2> frame_chunk() const;

  // Moves the water and all that was recorded to the workers that hold them now. These are the
  // job's first loops. `recorder` may be null.
  void hand_over(polder::Job& job, const Fields& fields, Recorder* recorder) const;

 private:
  struct Strip {
    Window block;  // that the worker stepped
    Window owned;
  };

  OldForecast(polder::Job& job, const Problem& problem, bool keeps_results);
  void find_moment(polder::Job& job, const polder::Job::Predecessor& old, Index exchange_every);

  std::vector<Plane<float>> planes(const polder::Step& step, bool to_change) const;
  void send_band(const polder::Step& step, const Fields& fields, std::span<const Window> boxes,
                 Index band, Index bands) const;
  void hand_over_records(const polder::Step& step, Recorder& recorder) const;

  const Problem& problem_;
  std::vector<Strip> strips_;  // by rank
  polder::Array<float, 2> water_;
  polder::Array<float> batch_seams_;
  std::optional<polder::Array<float, 2>> peaks_;
  polder::Array<OldAccount> accounts_;
  polder::List<GaugeEntry> gauge_entries_;

  OldClock clock_;
  std::vector<Tick> epoch_;  // if the save is from within one
  Index taken_ = 0;          // of those
  bool owes_frame_ = false;
};

}  // namespace flood::format_1
