#include "core/coast.hpp"

#include <algorithm>
#include <limits>

namespace flood {

CoastPlace nearest_place(const Level& level, std::size_t first_point, Index row, Index column) {
  std::size_t nearest = 0;
  double nearest_share = 0;
  double least = std::numeric_limits<double>::infinity();
  for (std::size_t point = 0; point + 1 < level.points.size(); ++point) {
    const LevelPoint& from = level.points[point];
    const double down = level.points[point + 1].row - from.row;
    const double across = level.points[point + 1].column - from.column;
    const double y = static_cast<double>(row) + 0.5 - from.row;
    const double x = static_cast<double>(column) + 0.5 - from.column;
    const double share =
        std::clamp((y * down + x * across) / (down * down + across * across), 0.0, 1.0);
    const double off_y = y - share * down;
    const double off_x = x - share * across;
    if (const double distance = off_y * off_y + off_x * off_x; distance < least) {
      least = distance;
      nearest = point;
      nearest_share = share;
    }
  }
  return {first_point + nearest, nearest_share};
}

}  // namespace flood
