#include "cluster/sheets.hpp"

namespace flood {

Sheets::Sheets(polder::Job& job, std::string name, Index planes,
               const std::function<Window(int pod, int worker)>& window_of)
    : planes_(planes), workers_(job.pod().size()) {
  std::vector<polder::Layout<2>> layouts(job.pod().count());
  for (int pod = 0; pod < job.pod().count(); ++pod) {
    polder::Box<2>& bounds = layouts[pod].bounds;
    for (int worker = 0; worker < workers_; ++worker) {
      if (worker > 0) layouts[pod].cuts[0].push_back(bounds.end[0]);
      const Window window = window_of(pod, worker);
      sheets_.push_back({window, bounds.end[0]});
      if (window.empty()) continue;
      bounds = {{0, window.left}, {bounds.end[0] + planes * window.rows(), window.right}};
    }
  }
  array_ = job.pod_array<float, 2>(std::move(name), [&](int pod) { return layouts[pod]; },
                                   {.access = polder::Access::kClosed});
}

polder::Box<2> Sheets::box(const Sheet& sheet, const Window& window, Index skipped) const {
  const auto line = [&](Index row) {
    return sheet.first_line + planes_ * (row - sheet.window.top);
  };
  return {{line(window.top) + skipped, window.left}, {line(window.bottom), window.right}};
}

std::vector<polder::Box<2>> Sheets::boxes_in(const Sheet& sheet,
                                             std::span<const Window> windows) const {
  std::vector<polder::Box<2>> boxes;
  for (const Window& window : windows) {
    if (const Window part = window & sheet.window; !part.empty()) boxes.push_back(box(sheet, part));
  }
  return boxes;
}

void Sheets::arrive_with(const polder::Step& step, std::span<const Window> cells) const {
  step.arrive_with(array_, boxes_in(sheets_[step.rank()], cells));
}

std::vector<Plane<float>> Sheets::update(const polder::Step& step,
                                         std::span<const Window> changed) const {
  const Sheet& mine = sheets_[step.rank()];
  std::vector<Plane<float>> planes(planes_);
  if (mine.window.empty()) return planes;

  const polder::View<float, 2> view = step.update(array_, boxes_in(mine, changed));
  const auto stride = static_cast<Index>(planes_ * view.row_bytes() / sizeof(float));
  for (Index plane = 0; plane < planes_; ++plane) {
    planes[plane] = {view.row(mine.first_line + plane), mine.window, stride};
  }
  return planes;
}

void Sheets::copy_to(const polder::Step& step, const Sheets& other) const {
  const Window& window = sheets_[step.rank()].window;
  const std::vector<Plane<float>> from = update(step, {});
  const std::vector<Plane<float>> to = other.update(step, {&window, 1});
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index plane = 0; plane < planes_; ++plane) {
      std::copy_n(from[plane].at(row, window.left), window.columns(),
                  to[plane].at(row, window.left));
    }
  }
}

polder::Layout<1> tiles_of(const std::vector<Index>& lengths) {
  polder::Layout<1> layout;
  for (const Index length : lengths) {
    layout.cuts[0].push_back(layout.bounds.end[0]);
    layout.bounds.end[0] += length;
  }
  layout.cuts[0].erase(layout.cuts[0].begin());
  return layout;
}

}  // namespace flood
