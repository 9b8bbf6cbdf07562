// The one migration of forecasts that an earlier release saved. Only this folder knows how those
// releases held their water and counted their time.
#pragma once

#include <memory>

#include "cluster/frames.hpp"
#include "cluster/meetings.hpp"

namespace flood::migration {

// The parts of today's forecast. Those that it does not have are null.
struct Heirs {
  const Fields& fields;
  Recorder* recorder;
  Frames* frames;
  Meetings* meetings;
};

class Predecessor {
 public:
  // Call it before any declaration. Null unless the job began with an earlier release, and had come
  // as far as to hold water.
  static std::unique_ptr<Predecessor> take_over(polder::Job& job,
                                                const std::function<const Problem&()>& problem,
                                                std::optional<Index> exchange_every,
                                                bool keeps_results);
  virtual ~Predecessor() = default;

  // The problem as the job goes on with it.
  static Problem inherited(Problem problem);

  virtual std::optional<polder::Point<2>> frame_chunk() const = 0;

  // Gives the heirs the water and all that was recorded, in the job's first loops. Returns the
  // moment that they are of.
  Clock::Moment hand_over(polder::Job& job, const Problem& problem, const Heirs& heirs);

 protected:
  struct Handed {
    Clock::Moment moment;
    bool owes_frame = false;
  };

  // The same, but the water has only depths and flows.
  virtual Handed give(const Heirs& heirs) = 0;
};

}  // namespace flood::migration
