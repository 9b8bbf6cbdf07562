#include "output/canvas.hpp"

#include <cpl_string.h>
#include <png.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numbers>

#include "output/staging.hpp"

namespace flood {

Canvas::Canvas(int width, int height)
    : surface_(cairo_image_surface_create(CAIRO_FORMAT_RGB24, width, height),
               cairo_surface_destroy),
      pen_(cairo_create(surface_.get()), cairo_destroy) {
  cairo_set_line_join(pen_.get(), CAIRO_LINE_JOIN_ROUND);
  use(kPaper);
  cairo_paint(pen_.get());
}

void Canvas::use(const Colour& colour) {
  cairo_set_source_rgb(pen_.get(), colour.red, colour.green, colour.blue);
}

void Canvas::fill(const Frame& frame, const Colour& colour) {
  use(colour);
  cairo_rectangle(pen_.get(), frame.left, frame.top, frame.width, frame.height);
  cairo_fill(pen_.get());
}

void Canvas::line(std::span<const Point> points, const Colour& colour, double width) {
  for (const Point& point : points) cairo_line_to(pen_.get(), point.x, point.y);
  use(colour);
  cairo_set_line_width(pen_.get(), width);
  cairo_stroke(pen_.get());
}

void Canvas::outline(const Frame& frame, const Colour& colour) {
  cairo_rectangle(pen_.get(), frame.left - 0.5, frame.top - 0.5, frame.width + 1, frame.height + 1);
  line({}, colour, 1);
}

void Canvas::dot(const Point& centre, const Colour& colour) {
  cairo_arc(pen_.get(), centre.x, centre.y, 6.5, 0, 2 * std::numbers::pi);
  use(colour);
  cairo_fill_preserve(pen_.get());
  line({}, kPaper, 2);
}

void Canvas::text(const Point& baseline, const std::string& text, const Lettering& lettering) {
  // Cairo gives up on the whole canvas at a bad byte, and a title comes from a file's name.
  if (!CPLIsUTF8(text.c_str(), -1)) return;
  cairo_t* pen = pen_.get();
  cairo_select_font_face(pen, "DejaVu Sans", CAIRO_FONT_SLANT_NORMAL,
                         lettering.bold ? CAIRO_FONT_WEIGHT_BOLD : CAIRO_FONT_WEIGHT_NORMAL);
  cairo_set_font_size(pen, lettering.size);
  cairo_text_extents_t extents;
  cairo_text_extents(pen, text.c_str(), &extents);
  const auto trace = [&] {
    cairo_move_to(pen, baseline.x - lettering.anchor * extents.x_advance, baseline.y);
    cairo_text_path(pen, text.c_str());
  };
  if (lettering.halo) {
    trace();
    line({}, kPaper, 4);
  }
  trace();
  use(lettering.colour);
  cairo_fill(pen);
}

void Canvas::picture(const Frame& frame, Picture picture, double scale) {
  cairo_surface_t* source = cairo_image_surface_create_for_data(
      reinterpret_cast<unsigned char*>(picture.pixels.data()), CAIRO_FORMAT_RGB24, picture.width,
      picture.height, 4 * picture.width);
  cairo_t* pen = pen_.get();
  cairo_save(pen);
  cairo_rectangle(pen, frame.left, frame.top, frame.width, frame.height);
  cairo_translate(pen, frame.left, frame.top);
  cairo_scale(pen, scale, scale);
  cairo_set_source_surface(pen, source, 0, 0);
  cairo_pattern_set_extend(cairo_get_source(pen), CAIRO_EXTEND_PAD);
  // Where cells are large enough to see, smoothing would show detail that the model does not have.
  cairo_pattern_set_filter(cairo_get_source(pen),
                           scale > 4 ? CAIRO_FILTER_NEAREST : CAIRO_FILTER_GOOD);
  cairo_fill(pen);
  cairo_restore(pen);
  cairo_surface_destroy(source);
}

// The whole job waits for this, and Cairo's own encoder cannot be told to hurry.
std::string Canvas::png() const {
  if (const cairo_status_t status = cairo_status(pen_.get()); status != CAIRO_STATUS_SUCCESS) {
    cannot_write("map.png", cairo_status_to_string(status));
  }
  cairo_surface_t* surface = surface_.get();
  cairo_surface_flush(surface);
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(cairo_image_surface_get_width(surface)),
                  .height = static_cast<png_uint_32>(cairo_image_surface_get_height(surface)),
                  .format = PNG_FORMAT_BGR,
                  .flags = PNG_IMAGE_FLAG_FAST};
  const unsigned char* const padded = cairo_image_surface_get_data(surface);  // to four bytes each
  std::vector<unsigned char> pixels(PNG_IMAGE_SIZE(image));
  for (std::size_t at = 0; at < pixels.size() / 3; ++at)
    std::copy_n(padded + 4 * at, 3, &pixels[3 * at]);
  std::size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string bytes(size, '\0');
  if (png_image_write_to_memory(&image, bytes.data(), &size, 0, pixels.data(), 0, nullptr) == 0) {
    cannot_write("map.png", image.message);
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace flood
