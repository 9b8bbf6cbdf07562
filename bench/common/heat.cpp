#include "common/heat.hpp"

#include <bit>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/heat.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace bench::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Wide = hn::CappedTag<float, flood::kLineCells>;

// Steps the cells [first, end) of kRows rows, which share their loads. The pointers are aligned, so
// all vectors are, but for those to the west and east.
template <Index kRows>
HWY_INLINE void step_rows(const float* HWY_RESTRICT now, float* HWY_RESTRICT next, Index first,
                          Index end, Index row, Index plane) {
  const Wide d;
  const auto lanes = static_cast<Index>(hn::Lanes(d));
  const auto step = [&](Index x, auto store) HWY_ATTR {
    auto north = hn::Load(d, now + x - row);
    auto here = hn::Load(d, now + x);
    for (Index down = 0; down < kRows; ++down) {
      const float* cell = now + x + down * row;
      const auto south = hn::Load(d, cell + row);
      const auto around = (hn::LoadU(d, cell - 1) + hn::LoadU(d, cell + 1)) + (north + south) +
                          (hn::Load(d, cell - plane) + hn::Load(d, cell + plane));
      store(hn::Set(d, 0.25F) * here + hn::Set(d, 0.125F) * around, next + x + down * row);
      north = here;
      here = south;
    }
  };
  const auto step_some = [&](Index x) HWY_ATTR {
    const auto inside = hn::AndNot(hn::FirstN(d, std::max<Index>(first - x, 0)),
                                   hn::FirstN(d, std::min(end - x, lanes)));
    step(x, [&](auto value, float* to)
                HWY_ATTR { hn::Store(hn::IfThenElse(inside, value, hn::Load(d, to)), d, to); });
  };
  step_some(0);
  Index x = lanes;
  for (; x + lanes <= end; x += lanes) {
    step(x, [&](auto value, float* to) HWY_ATTR { hn::Store(value, d, to); });
  }
  if (x < end) step_some(x);
}

void StepBox(const Field& now, const Field& next, const Box& box) {
  constexpr Index kRows = 2;
  const Index first = (box.begin[2] - now.origin[2]) % static_cast<Index>(hn::Lanes(Wide()));
  const Index end = first + box.extent(2);
  const Index x = box.begin[2] - first;
  const Index row = now.row_stride;
  const Index plane = now.plane_stride;
  for (Index z = box.begin[0]; z < box.end[0]; ++z) {
    Index y = box.begin[1];
    for (; y + kRows <= box.end[1]; y += kRows) {
      step_rows<kRows>(now.at(z, y, x), next.at(z, y, x), first, end, row, plane);
    }
    for (; y < box.end[1]; ++y) {
      step_rows<1>(now.at(z, y, x), next.at(z, y, x), first, end, row, plane);
    }
  }
}

}  // namespace bench::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bench {

HWY_EXPORT(StepBox);

HeatBlock::HeatBlock(const Box& cells)
    : memory_({0, 0, (cells.extent(0) + 2) * (cells.extent(1) + 2), cells.extent(2)}, 2) {
  for (std::size_t number = 0; number < buffers_.size(); ++number) {
    // The padding of each row is the layer to the west and east.
    const flood::Plane<float> rows = memory_.plane(static_cast<Index>(number));
    const Triple origin{cells.begin[0] - 1, cells.begin[1] - 1, cells.begin[2]};
    buffers_[number] = {rows.data, origin, rows.stride, rows.stride * (cells.extent(1) + 2)};
  }
  for_each_row(cells, [&](Index z, Index y) {
    for (Index x = cells.begin[2]; x < cells.end[2]; ++x) {
      *buffers_[0].at(z, y, x) = static_cast<float>(1 + (z / 16 + y / 24 + x / 40) % 5);
    }
  });
}

void HeatBlock::step(const Box& box, Index step) const {
  HWY_DYNAMIC_DISPATCH(StepBox)(buffer(step), buffer(step + 1), box);
}

std::uint64_t HeatBlock::digest(const Box& box, Index step, Index side) const {
  std::uint64_t sum = 0;
  for_each_row(box, [&, cells = buffer(step)](Index z, Index y) {
    for (Index x = box.begin[2]; x < box.end[2]; ++x) {
      sum += std::bit_cast<std::uint32_t>(*cells.at(z, y, x)) *
             static_cast<std::uint64_t>(2 * ((z * side + y) * side + x) + 1);
    }
  });
  return sum;
}

}  // namespace bench
#endif
