#include "input/geolocation.hpp"

#include <complex>
#include <numbers>

#include "input/labelled_array.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

using Point = std::complex<double>;  // east and north, or column and row

class Pixels {
 public:
  explicit Pixels(const Raster& raster)
      : grid_(raster.grid()),
        longitudes_(numbers_of(*raster.band().degrees[0])),
        latitudes_(numbers_of(*raster.band().degrees[1])) {}

  // By Newton's method, from the last place that was found.
  std::optional<Point> find(const Point& target) {
    if (std::min(longitudes_.size(), latitudes_.size()) < grid_.size()) return std::nullopt;
    if (std::min(grid_.rows(), grid_.columns()) < 2) return std::nullopt;
    if (!place_) place_ = nearest(target);
    for (int round = 0; round < 100 && std::abs(*place_) < 1e9; ++round) {
      // Far beyond an edge, two cells may each point to the other.
      if (round < 50) {
        column_ = std::clamp<Index>(static_cast<Index>(place_->real()), 0, grid_.columns() - 2);
        row_ = std::clamp<Index>(static_cast<Index>(place_->imag()), 0, grid_.rows() - 2);
      }
      const Point step = step_towards(target);
      *place_ += step;
      if (std::abs(step) < 1e-7) return place_;
    }
    return std::nullopt;
  }

 private:
  // On a stereographic map around the target, which has no seam and no pole nearby.
  Point seen_from(const Point& target, Index row, Index column) const {
    constexpr double kRadians = std::numbers::pi / 180;
    const Index pixel = row * grid_.columns() + column;
    const Point east = std::polar(1.0, (longitudes_[pixel] - target.real()) * kRadians);
    const Point own = std::polar(1.0, latitudes_[pixel] * kRadians);
    const Point middle = std::polar(1.0, target.imag() * kRadians);
    const Point turned = Point(own.real() * east.real(), own.imag()) * std::conj(middle);
    return Point(own.real() * east.imag(), turned.imag()) / (1 + turned.real());
  }

  Point nearest(const Point& target) const {
    Point place;
    double least = HUGE_VAL;
    for (Index row = 0; row < grid_.rows(); row += grid_.rows() / 100 + 1) {
      for (Index column = 0; column < grid_.columns(); column += grid_.columns() / 100 + 1) {
        if (const double distance = std::norm(seen_from(target, row, column)); distance < least) {
          least = distance;
          place = {static_cast<double>(column), static_cast<double>(row)};
        }
      }
    }
    return place;
  }

  // Places are bilinear within a cell, and linear beyond it.
  Point step_towards(const Point& target) const {
    const Point corner = seen_from(target, row_, column_);
    const Point across = seen_from(target, row_, column_ + 1) - corner;
    const Point down = seen_from(target, row_ + 1, column_) - corner;
    const Point twist = seen_from(target, row_ + 1, column_ + 1) - corner - across - down;
    const double x = place_->real() - static_cast<double>(column_);
    const double y = place_->imag() - static_cast<double>(row_);
    const Point off =
        corner + x * across + y * down + std::clamp(x, 0.0, 1.0) * std::clamp(y, 0.0, 1.0) * twist;
    const auto cross = [](const Point& one, const Point& other) {
      return (std::conj(one) * other).imag();
    };
    return Point(cross(down, off), cross(off, across)) / cross(across, down);
  }

  Window grid_;
  std::vector<double> longitudes_;
  std::vector<double> latitudes_;
  std::optional<Point> place_;
  Index row_ = 0;  // of the cell between four pixels that is nearest to it
  Index column_ = 0;
};

}  // namespace

void locate_among_pixels(const Raster& raster, MapPoints& points) {
  Pixels pixels(raster);
  const std::array<double, 6>& transform = raster.band().transform;
  for (std::size_t at = 0; at < points.x.size(); ++at) {
    const std::optional<Point> place = pixels.find({points.x[at], points.y[at]});
    if (!place) {
      refuse(raster.file().path,
             "its longitudes and latitudes form no grid around {:.4f}, {:.4f}. Fill their gaps, or "
             "state the system of its x and y: {}",
             points.x[at], points.y[at], raster.file().stating(R"(crs = "EPSG:CODE")"));
    }
    points.x[at] = transform[0] + (place->real() + 0.5) * transform[1];
    points.y[at] = transform[3] + (place->imag() + 0.5) * transform[5];
  }
}

}  // namespace flood
