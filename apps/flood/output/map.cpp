#include "output/map.hpp"

#include <fmt/format.h>

#include <cmath>

#include "output/axes.hpp"

namespace flood {
namespace {

constexpr double kMargin = 100;
constexpr double kHeadHeight = 110;
constexpr double kLongestMap = Overview::kLongestSide;
constexpr double kTallestMap = Overview::kGreatestHeight;
constexpr double kNarrowestContent = 800;
constexpr double kKeyHeight = 120;
constexpr double kChartHeight = 230;
constexpr double kChartGap = 75;
constexpr std::size_t kMostNamedGauges = 40;

constexpr std::array<Colour, kChartedGauges> kGaugeColours{
    Colour::hex(0xd55e00), Colour::hex(0x8e3b9c), Colour::hex(0x00875f),
    Colour::hex(0xe0a100), Colour::hex(0xd6407a), Colour::hex(0x7a5230)};

// In metres. The same for every forecast, so that two maps can be compared.
constexpr std::array kDepthClasses{ColourClass{kLeastShownDepth, Colour::hex(0xc4e8f5)},
                                   ColourClass{0.1F, Colour::hex(0x92d0ee)},
                                   ColourClass{0.25F, Colour::hex(0x5db3e4)},
                                   ColourClass{0.5F, Colour::hex(0x328fd4)},
                                   ColourClass{1, Colour::hex(0x1c68ba)},
                                   ColourClass{2, Colour::hex(0x154596)},
                                   ColourClass{4, Colour::hex(0x132768)}};

class Page {
 public:
  Page(const Scenario& scenario, const MapContent& content)
      : scenario_(scenario),
        problem_(scenario.problem),
        content_(content),
        cell_pixels_(std::min(kLongestMap / columns(), kTallestMap / rows())),
        content_width_(std::max(std::ceil(columns() * cell_pixels_), kNarrowestContent)),
        map_{std::floor(kMargin + (content_width_ - columns() * cell_pixels_) / 2), kHeadHeight,
             std::ceil(columns() * cell_pixels_), std::ceil(rows() * cell_pixels_)},
        canvas_(static_cast<int>(content_width_ + 1.5 * kMargin),
                static_cast<int>(content.charts.empty()
                                     ? map_.bottom() + kKeyHeight
                                     : chart(content.charts.size() - 1).bottom() + 20)) {}

  std::string draw() {
    draw_heading();
    canvas_.picture(map_, paint_relief(content_.overview, problem_.cell_size, content_.classes),
                    cell_pixels_ * static_cast<double>(content_.overview.cells_per_patch()));
    draw_coordinates();
    draw_structures();
    draw_gauges();
    draw_key();
    draw_scale_bar();
    if (!content_.charts.empty()) draw_charts();
    return canvas_.png();
  }

 private:
  double rows() const { return static_cast<double>(problem_.rows); }
  double columns() const { return static_cast<double>(problem_.columns); }
  double pixel_metres() const { return problem_.cell_size / cell_pixels_; }

  // Three in a row, but four make two rows of two.
  Frame chart(std::size_t number) const {
    const std::size_t count = content_.charts.size();
    const std::size_t across = count == 4 ? 2 : std::min<std::size_t>(count, 3);
    const std::size_t row = number / across;
    const double pitch = std::floor((content_width_ + kChartGap) / static_cast<double>(across));
    return {kMargin + pitch * static_cast<double>(number % across),
            map_.bottom() + kKeyHeight + 45 + (kChartHeight + 15) * static_cast<double>(row),
            pitch - kChartGap, kChartHeight};
  }

  void draw_heading() {
    const double area = static_cast<double>(content_.overview.flooded_cells()) *
                        problem_.cell_size * problem_.cell_size;
    const std::string end = scenario_.start ? moment_text(content_.time, scenario_.start)
                                            : brief_moment(content_.time, content_.time, {});
    canvas_.text({kMargin, 54}, scenario_.title, {.size = 28, .colour = kInk, .bold = true});
    canvas_.text({kMargin, 86},
                 fmt::format("{} up to {}  ·  {} of land {}", content_.subject, end,
                             area >= 1e5 ? fmt::format("{:.2f} km²", area / 1e6)
                                         : fmt::format("{:.0f} m²", area),
                             content_.verdict),
                 {.size = 17});
  }

  void draw_coordinates() {
    const Placement& place = scenario_.placement;
    const double gap = 110 * pixel_metres() / place.metres_per_unit;
    canvas_.outline(map_, kFaintInk);
    for (const auto& [east, label] : marks(place.west, place.x(columns()), gap)) {
      const double x = map_.left + place.column(east) * cell_pixels_;
      canvas_.fill({std::round(x), map_.bottom(), 1, 6}, kFaintInk);
      canvas_.text({x, map_.bottom() + 22}, label, {.size = 13, .anchor = 0.5});
    }
    for (const auto& [north, label] : marks(place.y(rows()), place.north, gap)) {
      const double y = map_.top + place.row(north) * cell_pixels_;
      canvas_.fill({map_.left - 6, std::round(y), 6, 1}, kFaintInk);
      canvas_.text({map_.left - 10, y + 5}, label, {.size = 13, .anchor = 1});
    }
  }

  Point corner_of(Index row, Index column) const {
    return {map_.left + static_cast<double>(column) * cell_pixels_,
            map_.top + static_cast<double>(row) * cell_pixels_};
  }

  Point middle_of(const Window& cells) const {
    const Point first = corner_of(cells.top, cells.left);
    const Point last = corner_of(cells.bottom, cells.right);
    return {(first.x + last.x) / 2, (first.y + last.y) / 2};
  }

  void draw_structures() {
    for (const Levee& levee : problem_.levees) {
      for (const Crest& crest : levee.crests) {
        const CellFace& face = crest.face;
        canvas_.line(std::array{corner_of(face.next_row(), face.next_column()),
                                corner_of(face.row + 1, face.column + 1)},
                     kInk, 2);
      }
    }
    for (const auto& [cells, label] : content_.breaches) {
      const Point at = middle_of(cells);
      for (const double rise : {-8, 8})
        canvas_.line(std::array{Point{at.x - 8, at.y - rise}, Point{at.x + 8, at.y + rise}}, kAlarm,
                     4);
      draw_name({at.x, at.y + 27}, label, kAlarm);
    }
  }

  // The anchor slides with the position, which keeps the name on the map.
  void draw_name(const Point& at, const std::string& name, const Colour& colour) {
    const double anchor = (at.x - map_.left) / map_.width;
    canvas_.text(at, name,
                 {.size = 15, .colour = colour, .anchor = anchor, .bold = true, .halo = true});
  }

  void draw_gauges() {
    for (std::size_t index = 0; index < problem_.gauges.size(); ++index) {
      const Gauge& gauge = problem_.gauges[index];
      const Point at = middle_of({gauge.row, gauge.column, gauge.row + 1, gauge.column + 1});
      canvas_.dot(at, index < kGaugeColours.size() ? kGaugeColours[index] : kInk);
      if (problem_.gauges.size() <= kMostNamedGauges)
        draw_name({at.x, at.y - 13}, gauge.name, kInk);
    }
  }

  void draw_key() {
    constexpr double kSwatchWidth = 50;
    Frame swatch{kMargin, map_.bottom() + 70, kSwatchWidth, 14};
    canvas_.text({swatch.left, swatch.top - 9}, content_.key_title, {.colour = kInk, .bold = true});
    for (const auto& [from, colour] : content_.classes) {
      canvas_.fill(swatch, colour);
      canvas_.text({swatch.left, swatch.bottom() + 18}, fmt::format("{}", from), {.anchor = 0.5});
      swatch.left += kSwatchWidth;
    }
    swatch.left += 40;
    canvas_.fill(swatch, kNormalWaterColour);
    canvas_.text({swatch.left + kSwatchWidth / 2, swatch.bottom() + 18}, "normally water",
                 {.anchor = 0.5});
  }

  void draw_scale_bar() {
    const double metres = round_step(260 * pixel_metres());
    const double width = std::round(metres / pixel_metres());
    const Frame bar{kMargin + content_width_ - width, map_.bottom() + 76, width, 6};
    canvas_.fill({bar.left, bar.top, width / 2, bar.height}, kInk);
    canvas_.outline(bar, kInk);
    canvas_.text({bar.right(), bar.top - 15},
                 fmt::format("{} × {} cells of {:.3g} m. North is up", problem_.columns,
                             problem_.rows, problem_.cell_size),
                 {.anchor = 1});
    canvas_.text({bar.left, bar.bottom() + 20}, "0");
    canvas_.text(
        {bar.right(), bar.bottom() + 20},
        metres >= 1000 ? fmt::format("{:g} km", metres / 1000) : fmt::format("{:g} m", metres),
        {.anchor = 1});
  }

  void draw_charts() {
    canvas_.text({kMargin, chart(0).top - 14},
                 fmt::format("Water level at the gauges (m){}",
                             scenario_.start ? ", by the time in UTC" : ""),
                 {.colour = kInk, .bold = true});
    for (std::size_t gauge = 0; gauge < content_.charts.size(); ++gauge)
      draw_level_chart(canvas_, chart(gauge), scenario_, gauge, content_.charts[gauge],
                       kGaugeColours[gauge]);
  }

  const Scenario& scenario_;
  const Problem& problem_;
  const MapContent& content_;
  double cell_pixels_;
  double content_width_;
  Frame map_;
  Canvas canvas_;
};

std::vector<std::pair<Window, std::string>> opened_breaches(const Scenario& scenario,
                                                            const Tables& tables) {
  const std::vector<Breach>& breaches = scenario.problem.breaches;
  std::vector<std::pair<Window, std::string>> opened;
  for (std::size_t number = 0; number < breaches.size(); ++number) {
    const auto readings = std::span(tables.reports.back().structures).last(breaches.size());
    if (const std::optional<double> time = readings[number].opened)
      opened.emplace_back(breaches[number].cells,
                          "breach at " + brief_moment(*time, tables.time, scenario.start));
  }
  return opened;
}

}  // namespace

std::string draw_map(const Scenario& scenario, const MapContent& content) {
  return Page(scenario, content).draw();
}

std::string draw_map(const Scenario& scenario, const Overview& overview, const Tables& tables) {
  const bool has_charts = tables.reports.size() > 2;
  std::vector<GaugeLevels> charts(
      has_charts ? std::min(scenario.problem.gauges.size(), kChartedGauges) : 0,
      {.stays_dry = true});
  for (const Report& report : tables.reports) {
    for (std::size_t gauge = 0; gauge < charts.size(); ++gauge) {
      charts[gauge].times.push_back(report.time);
      charts[gauge].levels.push_back(report.gauges[gauge].level + scenario.datum);
      charts[gauge].stays_dry &= report.gauges[gauge].depth < kLeastShownDepth;
    }
  }
  return draw_map(scenario,
                  {overview, tables.time, "Greatest depth", "flooded", "Depth on land (m)",
                   kDepthClasses, std::move(charts), opened_breaches(scenario, tables)});
}

}  // namespace flood
