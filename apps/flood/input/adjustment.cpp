#include "input/adjustment.hpp"

#include "input/refuse.hpp"
#include "input/section.hpp"

namespace flood {

Adjustment Adjustment::of(const Section& section) {
  constexpr double kGreatestFactor = 50;  // more is likely to be a percentage
  Adjustment adjustment;
  if (section.has("factor")) adjustment.factor = section.number("factor");
  if (section.has("offset")) adjustment.offset = section.number("offset");
  if (adjustment.factor < 0 || adjustment.factor > kGreatestFactor) {
    refuse(section.place("factor"), "factor is from 0 to {}, such as 1.2 for a fifth more",
           kGreatestFactor);
  }
  return adjustment;
}

}  // namespace flood
