#pragma once

#include "core/clock.hpp"

namespace flood::migration::format_2 {

// The rules by which a save's time went.
struct Release {
  bool is_0_2 = false;              // or else 0.3.0 wrote it
  bool pauses_before_last = false;  // given step, as in jobs that began with 0.3.0
};

// A save holds the clock only as of the start of a stretch, the steps up to a frame or a period's
// end. So this cuts time as those releases did, to tell the time of a save from within one. It has
// the bytes of their clock.
class OldClock {
 public:
  OldClock() = default;
  OldClock(const Problem& problem, float deepest);  // at the start

  const Clock::Moment& now() const { return now_; }
  const Clock::Moment& start_of_period() const { return start_; }
  bool is_finished() const {
    return reports_ > 0 && now_.next_report == reports_ && !awaits_review();
  }
  bool awaits_review() const;

  Tick next(const Problem& problem, const Release& release);

  // Returns whether it ends with a frame.
  bool take_stretch(const Problem& problem, const Release& release);

  // Whether the period passed its review, with water so deep and so fast.
  bool stands(const Problem& problem, const Release& release, double deepest, double fastest) const;

 private:
  bool ends_period(const Problem& problem, const Release& release) const;
  Tick next_given(const Problem& problem) const;

  Clock::Moment now_;
  Clock::Moment start_;
  double longest_step_ = 0;
  double longest_taken_ = 0;
  [[maybe_unused]] std::array<double, 3> for_later_periods_{};
  Index period_steps_ = 0;  // 0 if the time step is given
  Index steps_to_report_ = 0;
  [[maybe_unused]] Index steps_taken_back_ = 0;
  std::size_t reports_ = 0;
};
static_assert(sizeof(OldClock) == 120);

}  // namespace flood::migration::format_2
