// Forecasts that 0.1.0 saved, when each worker held a strip of its pod in arrays.
#pragma once

#include "cluster/migration/format_1/old_clock.hpp"
#include "cluster/migration/predecessor.hpp"

namespace flood::migration::format_1 {

struct OldAccount {
  Volume stored, inflow, rain, level, outflow;
};

struct GaugeEntry {
  std::uint32_t report = 0;
  std::uint32_t gauge = 0;
  GaugeReading reading;
};

inline constexpr std::string_view kOwnName = "plan";

struct Strip {
  Window block;  // that the worker stepped
  Window owned;
};

std::vector<Strip> inherit_strips(polder::Job& job, const Problem& problem);  // by rank
polder::Point<2> frame_chunk_of(std::span<const Strip> strips);

class OldForecast : public Predecessor {
 public:
  OldForecast(polder::Job& job, const polder::Job::Predecessor& old, const Problem& problem,
              std::optional<Index> exchange_every, bool keeps_results);

  std::optional<polder::Point<2>> frame_chunk() const override { return frame_chunk_of(strips_); }

 private:
  // Moves the water and all that was recorded to the workers that hold them now.
  Handed give(const Heirs& heirs) override;

  void inherit_records(polder::Job& job);
  void find_moment(polder::Job& job, const polder::Job::Predecessor& old, Index exchange_every);

  std::vector<Plane<float>> planes(const polder::Step& step, bool to_change) const;
  void send_band(const polder::Step& step, const Fields& fields, std::span<const Window> boxes,
                 Index band, Index bands) const;
  void hand_over_records(const polder::Step& step, Recorder& recorder) const;

  polder::Job& job_;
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

}  // namespace flood::migration::format_1
