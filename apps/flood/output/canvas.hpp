#pragma once

#include <cairo.h>
#include <algorithm>
#include <cstdint>

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

namespace flood {

struct Colour {
  double red = 0, green = 0, blue = 0;

  static constexpr Colour hex(unsigned code) {
    return {(code >> 16) / 255.0, (code >> 8 & 0xff) / 255.0, (code & 0xff) / 255.0};
  }
  std::uint32_t code() const {  // undoes that
    const auto byte = [](double share) {
      return (static_cast<std::uint32_t>(std::clamp(share, 0.0, 1.0) * 510) + 1) / 2;
    };
    return byte(red) << 16 | byte(green) << 8 | byte(blue);
  }
  Colour towards(const Colour& other, double share) const {
    return {red + share * (other.red - red), green + share * (other.green - green),
            blue + share * (other.blue - blue)};
  }
};

inline constexpr Colour kInk = Colour::hex(0x1f2933);
inline constexpr Colour kFaintInk = Colour::hex(0x66727f);
inline constexpr Colour kAlarm = Colour::hex(0xc81e1e);
inline constexpr Colour kPaper = Colour::hex(0xffffff);

// In pixels from the top left.
struct Point {
  double x = 0, y = 0;
};

struct Frame {
  double left = 0, top = 0, width = 0, height = 0;

  double right() const { return left + width; }
  double bottom() const { return top + height; }
};

struct Lettering {
  double size = 14;
  Colour colour = kFaintInk;
  double anchor = 0;  // 0 puts the start of the text at the point, and 1 its end
  bool bold = false;
  bool halo = false;  // for text on top of the map
};

struct Picture {
  int width = 0, height = 0;
  std::vector<std::uint32_t> pixels;
};

// The few strokes that a map needs, on white paper.
class Canvas {
 public:
  Canvas(int width, int height);

  void fill(const Frame& frame, const Colour& colour);
  void line(std::span<const Point> points, const Colour& colour, double width);
  void outline(const Frame& frame, const Colour& colour);
  void dot(const Point& centre, const Colour& colour);
  void text(const Point& baseline, const std::string& text, const Lettering& lettering = {});

  // Draws each pixel `scale` wide from the frame's top left, and cuts off what does not fit.
  void picture(const Frame& frame, Picture picture, double scale);

  std::string png() const;

 private:
  void use(const Colour& colour);

  std::unique_ptr<cairo_surface_t, decltype(&cairo_surface_destroy)> surface_;
  std::unique_ptr<cairo_t, decltype(&cairo_destroy)> pen_;
};

}  // namespace flood
