#include "core/rain_lines.hpp"

#include <utility>

#include "core/rain.hpp"

namespace flood {

RainLines::RainLines(const Shower& shower, const Window& panel)
    : shower_(shower), panel_(panel), top_(panel.bottom), band_{panel.bottom} {
  for (const RainLine& margin : {from(panel.left - kLineCells), from(panel.right)}) {
    std::fill_n(margin.before, kLineCells, 0);
    std::fill_n(margin.more, kLineCells, 0);
  }
}

RainBand RainLines::enter(Index row) {
  const bool goes_back = row < std::exchange(top_, row);
  band_ = {panel_.bottom};
  RainBand* strip = strips_.data();
  for (Index left = panel_.left; left < panel_.right; ++strip) {
    const Index right = std::min((left / kStripColumns + 1) * kStripColumns, panel_.right);
    if (goes_back || strip->bottom <= row)
      *strip = shower_.set_line({row, left, panel_.bottom, right}, from(left));
    band_ = {std::min(band_.bottom, strip->bottom), band_.is_wet || strip->is_wet};
    left = right;
  }
  return band_;
}

}  // namespace flood
