#include <fmt/format.h>

#include "input/scenario.hpp"

namespace flood {
namespace {

std::vector<double> centres(Index count, const auto& coordinate) {
  std::vector<double> all(count);
  for (Index cell = 0; cell < count; ++cell)
    all[cell] = coordinate(static_cast<double>(cell) + 0.5);
  return all;
}

}  // namespace

std::vector<double> Placement::centres_of_columns(Index count) const {
  return centres(count, std::bind_front(&Placement::x, this));
}

std::vector<double> Placement::centres_of_rows(Index count) const {
  return centres(count, std::bind_front(&Placement::y, this));
}

std::string Placement::unit() const {
  return metres_per_unit == 1 ? "m" : fmt::format("{} m", metres_per_unit);
}

}  // namespace flood
