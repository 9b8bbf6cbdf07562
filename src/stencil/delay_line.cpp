#include "stencil/delay_line.hpp"

#include <utility>

#include "model/errors.hpp"

namespace polder::stencil {

DelayLine::DelayLine(const Point3& source, const Point3& target, Index delay, Index reach,
                     std::size_t element_bytes)
    : source_(source),
      target_(target),
      path_(hull(box_of(source), box_of(target))),
      delay_(delay),
      reach_(reach),
      element_bytes_(element_bytes) {}

void DelayLine::hold(Index latest) {
  if (delay_ + latest <= slots()) return;
  const auto oldest_byte = static_cast<Index>(std::exchange(oldest_, 0) * element_bytes_);
  if (!ring_.empty()) std::ranges::rotate(ring_, ring_.begin() + oldest_byte);
  ring_.resize((delay_ + latest) * element_bytes_);
}

std::span<std::byte> DelayLine::born(Index birth) {
  const Index after_oldest = birth + delay_ - 1;
  POLDER_ASSERT(after_oldest >= 0 && after_oldest < slots());
  return std::span(ring_).subspan((oldest_ + after_oldest) % slots() * element_bytes_,
                                  element_bytes_);
}

Point3 DelayLine::place_at(Index age) const {
  Point3 place = source_;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    place[axis] += std::clamp(target_[axis] - source_[axis], -age * reach_, age * reach_);
  }
  return place;
}

std::vector<Index> DelayLine::births_in(const Passage& passage) const {
  const auto& [zones, box, next, steps_ahead] = passage;
  if (overlap(path_, box).empty() || overlap(path_, overlap(box, zones.origin_of(next))).empty())
    return {};
  const Index steps = zones.steps();
  const Frustum pyramid = zones.pyramid(box);
  const Frustum cone = zones.cone(next);
  const Index earshot = source_ == target_ ? 1 : 0;  // a node is read by all cells in reach
  std::vector<Index> births;
  for (Index birth = 1 - delay_; birth <= steps; ++birth) {
    const Index steps_after_hearing = steps - (birth + delay_);
    const bool is_had =
        birth > 0 ? pyramid.at(birth - 1).contains(source_) : box.contains(place_at(-birth));
    const bool is_needed =
        steps_after_hearing < 0
            ? next.contains(place_at(steps - birth))
            : cone.at(steps - 1 - steps_after_hearing - earshot).contains(target_);
    if (is_had && is_needed) births.push_back(steps_ahead + birth);
  }
  return births;
}

}  // namespace polder::stencil
