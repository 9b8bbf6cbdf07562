#include "core/kicks.hpp"

#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/kicks.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

// Shallower water lies in the lee of the ground, and feels only its share of the wind.
constexpr float kShelteredDepth = 0.1F;  // m

constexpr Index kPieceColumns = 512;

// The weather along a row of nodes, at each column of a piece.
struct NodeRow {
  using Values = std::array<float, kPieceColumns + 2 * kLineCells>;

  void fill(const Weather& weather, Index node_row, const Window& piece) {
    const Index spacing = weather.spacing();
    const float per_cell = 1 / static_cast<float>(spacing);
    Index node = piece.left / spacing;
    Weather::Push to = weather.at_node(node_row, node);
    for (; node * spacing < piece.right; ++node) {
      const Weather::Push from = to;
      to = weather.at_node(node_row, node + 1);
      const Index first = std::max(node * spacing, piece.left);
      const Index end = std::min((node + 1) * spacing, piece.right);
      for (Index column = first; column < end; column += kLanes) {
        const Lanes share =
            Lanes(hn::Iota(Wide(), static_cast<float>(column - node * spacing))) * per_cell;
        const auto put = [&](Values& values, float start, float stop) HWY_ATTR {
          hn::StoreU(fma(share, stop - start, start).values, Wide(), &values[column - piece.left]);
        };
        put(east, from.east, to.east);
        put(south, from.south, to.south);
        put(turn, from.turn, to.turn);
        put(head, from.head, to.head);
        hn::StoreU(all((from.head - to.head) * per_cell), Wide(), &fall[column - piece.left]);
      }
    }
  }

  Values east;
  Values south;
  Values turn;
  Values head;
  Values fall;  // of the head, from a cell to the next in the east
};

// Coriolis takes the flows across a face at its two ends, each over the depth at that corner. So it
// does no work, however uneven the bed is (Sadourny, 1975). A current that only gained a part
// across itself would grow, so it also loses half the square of its turn.
HWY_INLINE void kick_row(const scheme::Coefficients step, const NodeRow& above,
                         const NodeRow& below, Index spacing, const WaterView& old,
                         const Forced& forced, const Window& row) {
  const WaterView cells = WaterView::from([&](std::size_t number) {
    return Plane<const float>{old.planes()[number].at(row.top, row.left)};
  });
  const float* const depths = forced.depth.at(row.top, row.left);
  const float* const depths_below = forced.depth.at(row.top + 1, row.left);
  float* const east_kicks = forced.kicks[0].at(row.top, row.left);
  float* const south_kicks = forced.kicks[1].at(row.top, row.left);
  const Index down = old.depth.stride;
  const float per_cell = 1 / static_cast<float>(spacing);
  const Lanes share = static_cast<float>(row.top % spacing) * per_cell;
  for (Index at = 0, end = row.columns(); at < end; at += kLanes) {
    const Lanes depth = load(depths + at);
    const Lanes both_east = depth + load(depths + at + 1);
    const Lanes both_south = depth + load(depths_below + at);
    if (!any(max(both_east, both_south) >= step.dry_depth)) continue;

    const auto here = [&](NodeRow::Values NodeRow::*values) HWY_ATTR {
      const Lanes start = load(&(above.*values)[at]);
      return fma(share, load(&(below.*values)[at]) - start, start);
    };
    const auto two = [&](const float* values, Index first, Index way) HWY_ATTR {
      return Lanes(load(values + at + first)) + load(values + at + first + way);
    };
    const auto at_corner = [&](Index first) HWY_ATTR {
      return max(two(cells.depth.data, first, 1) + two(cells.depth.data, first + down, 1),
                 step.dry_depth);
    };
    const Lanes turn = here(&NodeRow::turn);
    const Lanes loss = -0.5F * turn * turn;
    const Lanes per_south_east = 1.0F / at_corner(0);
    const Lanes southward = fma(two(cells.south.data, 0, 1), per_south_east,
                                two(cells.south.data, -down, 1) / at_corner(-down));
    const Lanes eastward = fma(two(cells.east.data, 0, down), per_south_east,
                               two(cells.east.data, -1, down) / at_corner(-1));
    const auto kick = [&](Lanes wind, Lanes both_depths, Lanes fall, Lanes across,
                          const float* velocities) HWY_ATTR {
      const Lanes veer = fma(turn, across, loss * load(velocities + at));
      return fma(step.gravity, fall, veer) + wind / max(0.5F * both_depths, kShelteredDepth);
    };
    const Lanes fall_south = (Lanes(load(&above.head[at])) - load(&below.head[at])) * per_cell;
    hn::StoreU(kick(here(&NodeRow::east), both_east, here(&NodeRow::fall), -southward,
                    cells.east_velocity.data)
                   .values,
               Wide(), east_kicks + at);
    hn::StoreU(
        kick(here(&NodeRow::south), both_south, fall_south, eastward, cells.south_velocity.data)
            .values,
        Wide(), south_kicks + at);
  }
}

void FindKicks(const scheme::Coefficients& step, const Weather& weather, const WaterView& old,
               const Forced& forced, const Window& box) {
  // Lanes that count for nothing read what is left in it. On the stack that could be denormal.
  thread_local std::array<NodeRow, 2> rows;
  const Index spacing = weather.spacing();
  for (Index left = box.left; left < box.right; left += kPieceColumns) {
    const Window piece = box & Window{box.top, left, box.bottom, left + kPieceColumns};
    Index node = box.top / spacing;
    rows[node % 2].fill(weather, node, piece);
    for (; node * spacing < box.bottom; ++node) {
      rows[(node + 1) % 2].fill(weather, node + 1, piece);
      const Window band = piece.rows_between(node * spacing, (node + 1) * spacing);
      for (Index row = band.top; row < band.bottom; ++row) {
        kick_row(step, rows[node % 2], rows[(node + 1) % 2], spacing, old, forced,
                 band.rows_between(row, row + 1));
      }
    }
  }
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(FindKicks);

void find_kicks(const scheme::Coefficients& step, const Weather& weather, const WaterView& old,
                const Forced& forced, const Window& box) {
  HWY_DYNAMIC_DISPATCH(FindKicks)(step, weather, old, forced, box);
}

}  // namespace flood::kernel
#endif
