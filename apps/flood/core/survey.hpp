#pragma once

#include <limits>
#include <optional>

#include "core/water.hpp"

namespace flood {

// What limits the time step.
struct Survey {
  float speed = 0;         // m/s, of the fastest signal. A step may be a cell's size over this
  float overdraft = 0;     // m, the most that a cell gave beyond what it had. That has made water
  float outlet_depth = 0;  // m, the greatest at an outflow. Only a sounded step finds it

  // The survey of two parts together.
  Survey operator|(const Survey& other) const {
    return {std::max(speed, other.speed), std::max(overdraft, other.overdraft),
            std::max(outlet_depth, other.outlet_depth)};
  }
};

// How many flooded cells there are of each depth. The counts of parts add up.
struct Soundings {
  static constexpr std::size_t kClasses = 128;  // eight for each doubling

  void add(const Plane<const float>& depth, const Window& cells, float dry_depth);
  void operator+=(const Soundings& other);

  // A depth that at most this share of them exceed.
  float depth_of_all_but(double share) const;

  std::array<Index, kClasses> counts{};
};

// The highest level of the water in each of those classes. The greater of two parts' counts.
struct Levels {
  Levels() { highest.fill(-std::numeric_limits<float>::infinity()); }
  Levels(const Plane<const float>& bed, const Plane<const float>& depth, const Window& cells);

  // Or of water that is nearly so deep. Absent if there is none.
  std::optional<float> highest_beyond(float depth) const;

  std::array<float, Soundings::kClasses> highest;
};

// With the Levels, all that the review of a period needs to know.
struct Evidence {
  Survey survey;     // of all its steps
  Soundings depths;  // after the last
};

// Of still water. Only a step finds the currents.
Survey survey_at_rest(float depth);
Survey survey_at_rest(const Plane<const float>& depth, const Window& window);

}  // namespace flood
