#include "output/map.hpp"

#include <fmt/format.h>

#include <cmath>

#include "output/relief.hpp"

namespace flood {
namespace {

constexpr double kMargin = 100;
constexpr double kHeadHeight = 110;
constexpr double kLongestMap = 1400;
constexpr double kTallestMap = 1000;
constexpr double kNarrowestContent = 800;
constexpr double kKeyHeight = 120;
constexpr double kChartHeight = 200;
constexpr std::size_t kMostNamedGauges = 40;

constexpr std::array kGaugeColours{Colour::hex(0xd55e00), Colour::hex(0x8e3b9c),
                                   Colour::hex(0x00875f), Colour::hex(0xe0a100),
                                   Colour::hex(0xd6407a), Colour::hex(0x7a5230)};

// The largest of 1, 2 or 5 times a power of ten that is at most `limit`.
double round_step(double limit) {
  const double power = std::pow(10, std::floor(std::log10(limit)));
  return power * (limit >= 5 * power ? 5 : limit >= 2 * power ? 2 : 1);
}

// Round values from `low` to `high`, at least `gap` apart.
std::vector<double> ticks(double low, double high, double gap) {
  const double step = round_step(2.5 * gap);
  std::vector<double> values;
  for (auto tick = static_cast<Index>(std::ceil(low / step));
       static_cast<double>(tick) * step <= high; ++tick) {
    values.push_back(static_cast<double>(tick) * step);
  }
  return values;
}

std::string label(double value) { return fmt::format("{:.10g}", value); }

struct TimeUnit {
  double seconds;
  const char* name;
};

TimeUnit time_unit(double duration) {
  if (duration >= 7200) return {3600, "h"};
  return duration >= 300 ? TimeUnit{60, "min"} : TimeUnit{1, "s"};
}

class Page {
 public:
  Page(const Scenario& scenario, const Tables& tables)
      : scenario_(scenario),
        problem_(scenario.problem),
        reports_(tables.reports),
        end_time_(tables.time),
        cell_pixels_(std::min(kLongestMap / columns(), kTallestMap / rows())),
        content_width_(std::max(std::ceil(columns() * cell_pixels_), kNarrowestContent)),
        map_{std::floor(kMargin + (content_width_ - columns() * cell_pixels_) / 2), kHeadHeight,
             std::ceil(columns() * cell_pixels_), std::ceil(rows() * cell_pixels_)},
        chart_{kMargin, map_.bottom() + kKeyHeight + 40, content_width_ - 200, kChartHeight},
        canvas_(static_cast<int>(content_width_ + 1.5 * kMargin),
                static_cast<int>(has_chart() ? chart_.bottom() + 50 : map_.bottom() + kKeyHeight)) {
  }

  std::string draw(const Overview& overview) {
    draw_heading(overview);
    canvas_.picture(map_, paint_relief(overview, problem_.cell_size),
                    cell_pixels_ * static_cast<double>(overview.cells_per_patch()));
    draw_coordinates();
    draw_gauges();
    draw_key();
    draw_scale_bar();
    if (has_chart()) draw_chart();
    return canvas_.png();
  }

 private:
  double rows() const { return static_cast<double>(problem_.rows); }
  double columns() const { return static_cast<double>(problem_.columns); }
  double pixel_metres() const { return problem_.cell_size / cell_pixels_; }
  bool has_chart() const { return !problem_.gauges.empty() && reports_.size() > 2; }

  void draw_heading(const Overview& overview) {
    const double area =
        static_cast<double>(overview.flooded_cells()) * problem_.cell_size * problem_.cell_size;
    const TimeUnit unit = time_unit(end_time_);
    const std::string end =
        scenario_.start ? moment_text(end_time_, scenario_.start)
                        : label(std::round(10 * end_time_ / unit.seconds) / 10) + " " + unit.name;
    canvas_.text({kMargin, 54}, scenario_.title, {.size = 28, .colour = kInk, .bold = true});
    canvas_.text({kMargin, 86},
                 fmt::format("Greatest depth up to {}  ·  {} under water  ·  {} × {} cells of "
                             "{:.3g} m",
                             end,
                             area >= 1e5 ? fmt::format("{:.2f} km²", area / 1e6)
                                         : fmt::format("{:.0f} m²", area),
                             problem_.columns, problem_.rows, problem_.cell_size),
                 {.size = 17});
  }

  void draw_coordinates() {
    const Placement& place = scenario_.placement;
    const double gap = 110 * pixel_metres() / place.metres_per_unit;
    canvas_.outline(map_, kFaintInk);
    for (const double east : ticks(place.west, place.x(columns()), gap)) {
      const double x = map_.left + place.column(east) * cell_pixels_;
      canvas_.fill({std::round(x), map_.bottom(), 1, 6}, kFaintInk);
      canvas_.text({x, map_.bottom() + 22}, label(east), {.size = 13, .anchor = 0.5});
    }
    for (const double north : ticks(place.y(rows()), place.north, gap)) {
      const double y = map_.top + place.row(north) * cell_pixels_;
      canvas_.fill({map_.left - 6, std::round(y), 6, 1}, kFaintInk);
      canvas_.text({map_.left - 10, y + 5}, label(north), {.size = 13, .anchor = 1});
    }
  }

  void draw_gauges() {
    for (std::size_t index = 0; index < problem_.gauges.size(); ++index) {
      const Gauge& gauge = problem_.gauges[index];
      const Point at{map_.left + (static_cast<double>(gauge.column) + 0.5) * cell_pixels_,
                     map_.top + (static_cast<double>(gauge.row) + 0.5) * cell_pixels_};
      canvas_.dot(at, index < kGaugeColours.size() ? kGaugeColours[index] : kInk);
      if (problem_.gauges.size() > kMostNamedGauges) continue;
      // The anchor slides with the position, which keeps the name on the map.
      const double anchor = (at.x - map_.left) / map_.width;
      canvas_.text({at.x, at.y - 13}, gauge.name,
                   {.size = 15, .colour = kInk, .anchor = anchor, .bold = true, .halo = true});
    }
  }

  void draw_key() {
    constexpr double kSwatchWidth = 62;
    Frame swatch{kMargin, map_.bottom() + 70, kSwatchWidth, 14};
    canvas_.text({swatch.left, swatch.top - 9}, "Depth (m)", {.colour = kInk, .bold = true});
    for (const DepthClass& depth : kDepthClasses) {
      canvas_.fill(swatch, depth.colour);
      canvas_.text({swatch.left, swatch.bottom() + 18}, fmt::format("{}", depth.from),
                   {.anchor = 0.5});
      swatch.left += kSwatchWidth;
    }
  }

  void draw_scale_bar() {
    const double metres = round_step(260 * pixel_metres());
    const double width = std::round(metres / pixel_metres());
    const Frame bar{kMargin + content_width_ - width, map_.bottom() + 76, width, 6};
    canvas_.fill({bar.left, bar.top, width / 2, bar.height}, kInk);
    canvas_.outline(bar, kInk);
    canvas_.text({bar.right(), bar.top - 15}, "North is up", {.anchor = 1});
    canvas_.text({bar.left, bar.bottom() + 20}, "0");
    canvas_.text({bar.right(), bar.bottom() + 20},
                 metres >= 1000 ? label(metres / 1000) + " km" : label(metres) + " m",
                 {.anchor = 1});
  }

  void draw_chart() {
    const std::size_t shown = std::min(problem_.gauges.size(), kGaugeColours.size());
    double deepest = kLeastShownDepth;
    for (const Report& report : reports_) {
      for (std::size_t gauge = 0; gauge < shown; ++gauge) {
        deepest = std::max(deepest, 1.05 * report.gauges[gauge].depth);
      }
    }
    const auto at = [&](double time, double depth) {
      const double share = (time - problem_.start_time) / (end_time_ - problem_.start_time);
      return Point{chart_.left + chart_.width * share,
                   chart_.bottom() - chart_.height * depth / deepest};
    };

    canvas_.text({chart_.left, chart_.top - 12}, "Depth at the gauges (m)",
                 {.colour = kInk, .bold = true});
    for (const double depth : ticks(0, deepest, deepest / 7)) {
      const double y = std::round(at(0, depth).y);
      canvas_.fill({chart_.left, y, chart_.width, 1}, kPaper.towards(kFaintInk, 0.22));
      canvas_.text({chart_.left - 10, y + 5}, label(depth), {.anchor = 1});
    }
    const TimeUnit unit = time_unit(end_time_);
    const double start = problem_.start_time / unit.seconds;
    const double end = end_time_ / unit.seconds;
    for (const double time : ticks(start, end, (end - start) / 9)) {
      canvas_.text({at(time * unit.seconds, 0).x, chart_.bottom() + 24},
                   fmt::format("{} {}", label(time), unit.name), {.anchor = 0.5});
    }
    for (std::size_t gauge = 0; gauge < shown; ++gauge) {
      std::vector<Point> points;
      for (const Report& report : reports_) {
        points.push_back(at(report.time, report.gauges[gauge].depth));
      }
      canvas_.line(points, kGaugeColours[gauge], 2.5);
      const Point entry{chart_.right() + 30, chart_.top + 12 + 26 * static_cast<double>(gauge)};
      canvas_.dot(entry, kGaugeColours[gauge]);
      canvas_.text({entry.x + 14, entry.y + 5}, problem_.gauges[gauge].name, {.colour = kInk});
    }
  }

  const Scenario& scenario_;
  const Problem& problem_;
  std::span<const Report> reports_;
  double end_time_;
  double cell_pixels_;
  double content_width_;
  Frame map_;
  Frame chart_;
  Canvas canvas_;
};

}  // namespace

std::string draw_map(const Scenario& scenario, const Overview& overview, const Tables& tables) {
  return Page(scenario, tables).draw(overview);
}

}  // namespace flood
