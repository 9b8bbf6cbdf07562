// Forecasts that 0.2.0 and 0.3.0 saved, in a stencil with a depth and two flows. Such a save can be
// from any superstep, also of a period that had yet to pass its review.
#pragma once

#include "cluster/migration/format_2/old_clock.hpp"
#include "cluster/migration/predecessor.hpp"

namespace flood::migration::format_2 {

// Today's fields have names.
inline constexpr std::string_view kOwnName = "stencil field 0 of kind 0";

class OldForecast : public Predecessor {
 public:
  OldForecast(polder::Job& job, polder::Job::Predecessor old, const Problem& problem,
              bool keeps_results);

  std::optional<polder::Point<2>> frame_chunk() const override { return frame_chunk_; }

 private:
  // What stands of a save.
  struct Standing {
    Handed handed;
    bool is_kept_copy = false;  // and not the present cells, whose period is given up
  };

  Handed give(const Heirs& heirs) override;
  Standing find_standing(const Fields& fields) const;
  Standing in_main_loop(const Fields& fields) const;
  Clock::Moment of_made_up_forecast(const Fields& fields) const;
  float deepest_at_start(const Fields& fields) const;

  polder::Job& job_;
  polder::Job::Predecessor old_;
  Problem problem_;  // as that release had it
  Release release_;
  std::optional<polder::Point<2>> frame_chunk_;
  OldClock clock_;  // as of the last whole superstep of the main loop
  std::vector<FeedRow> taken_;
  float deepest_ = 0;
  float fastest_ = 0;
  bool has_advanced_ = false;
};

}  // namespace flood::migration::format_2
