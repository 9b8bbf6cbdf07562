#include "core/river_slopes.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <queue>

#include "core/drainage.hpp"
#include "core/ground.hpp"

namespace flood {
namespace {

// A stretch is doubled until its fall is like a river's depth, or is clear over a long way.
constexpr std::size_t kFirstStretchCells = 64;
constexpr double kAmpleFall = 2;         // m
constexpr double kLongWay = 2000;        // m
constexpr double kClearFall = 8;         // times the scatter
constexpr double kLeastFall = 0.02;      // m. Tools that fill hollows leave less
constexpr std::size_t kChordCells = 16;  // lengths are taken in chords, as the cells zigzag

// The streams that reach the outlets within this height above a river's bed are its side streams,
// if they drain so small a part of its area. In a flood, its water leaves there.
constexpr float kFloodDepth = 5;
constexpr Index kSideStreamShare = 4;

constexpr std::size_t kRiverCells = 16;  // a shorter stream counts only if there is no other
constexpr std::size_t kLeastCells = 5;

double median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// The ground's rise to the right of a step, in m a cell. It is 0 at a valley's bottom or a wall.
double tilt_at(const Cell& from, const Cell& to, const Plane<const float>& bed,
               const CrestHeights& crests) {
  const Index down = to.column - from.column;
  const Index across = from.row - to.row;
  const float left = *bed.at(to.row - down, to.column - across);
  const float middle = *bed.at(to.row, to.column);
  const float right = *bed.at(to.row + down, to.column + across);
  if (std::max(left, right) >= kWall ||
      crest_between(to, {to.row - down, to.column - across}, bed, crests) ||
      crest_between(to, {to.row + down, to.column + across}, bed, crests))
    return 0;
  const auto [least, most] = std::minmax({middle - left, right - middle});
  return std::clamp(0.0F, least, most) /
         std::sqrt(static_cast<double>(down * down + across * across));
}

// A stream's bed from its mouth upwards, in metres.
struct Profile {
  Profile(std::span<const Cell> stream, const Plane<const float>& bed, const CrestHeights& crests,
          double cell_size) {
    for (std::size_t at = 0; at < stream.size(); ++at) {
      const std::size_t from = at - std::min(at, kChordCells);
      const Index down = stream[at].row - stream[from].row;
      const Index across = stream[at].column - stream[from].column;
      const double chord = std::sqrt(static_cast<double>(down * down + across * across));
      distances.push_back(at == 0 ? 0 : distances[from] + chord * cell_size);
      heights.push_back(*bed.at(stream[at].row, stream[at].column));
      tilts.push_back(at == 0 ? 0 : tilt_at(stream[at - 1], stream[at], bed, crests) / cell_size);
    }
  }

  std::vector<double> distances;
  std::vector<double> heights;
  std::vector<double> tilts;  // a stream has eight directions, so on a plane it misses the steepest
};

// The median over all quarters of a stretch, in which a weir, a pool or a bridge has no say.
RiverSlope slope_of(const Profile& profile) {
  RiverSlope found;
  for (std::size_t most = kFirstStretchCells;; most *= 2) {
    const std::size_t cells = std::min(most, profile.heights.size());
    const std::size_t quarter = cells / 4;
    std::vector<double> slopes;
    for (std::size_t at = quarter; at < cells; ++at) {
      const double way = profile.distances[at] - profile.distances[at - quarter];
      if (way > 0) slopes.push_back((profile.heights[at] - profile.heights[at - quarter]) / way);
    }
    const double slope = median(slopes);
    for (double& other : slopes) other = std::abs(other - slope);
    const double length = profile.distances[cells - 1];
    const double fall = slope * length;
    const double scatter = median(slopes) * length / 4;
    if (fall > std::max(kLeastFall, scatter)) {
      const double tilt = median({profile.tilts.begin(), profile.tilts.begin() + cells});
      found = {static_cast<float>(std::sqrt(slope * slope + tilt * tilt)),
               static_cast<float>(length)};
      if (fall > kClearFall * scatter && (fall > kAmpleFall || length > kLongWay)) return found;
    }
    if (cells == profile.heights.size()) return found;
  }
}

// The cells that have outlets, each with the slope of the river that leaves there.
class Mouths {
 public:
  Mouths(const Problem& problem, const Window& window)
      : cell_size_(problem.cell_size),
        heights_(window.grown(1).size(), kWall),
        bed_{heights_.data(), window.grown(1)},
        crests_(problem, window, CrestHeights::Gates::kLeftOut) {
    read_bed(problem, bed_.part(window));
    for (const Outlet& outlet : find_outlets(problem, window)) {
      if (numbers_.try_emplace({outlet.row, outlet.column}, cells_.size()).second)
        cells_.push_back({outlet.row, outlet.column});
    }
    slopes_.resize(cells_.size());
    const Drainage drainage(bed_, crests_, cells_);
    for (const std::size_t least_cells : {kRiverCells, kLeastCells})
      share_slopes(measure_rivers(drainage, least_cells));
  }

  RiverSlope slope_at(const Outlet& outlet) const {
    return slopes_[numbers_.at({outlet.row, outlet.column})].value_or(RiverSlope());
  }

 private:
  float height(std::size_t mouth) const {
    return *bed_.at(cells_[mouth].row, cells_[mouth].column);
  }

  std::optional<float> crest(std::size_t one, std::size_t other) const {
    return crest_between(cells_[one], cells_[other], bed_, crests_);
  }

  template <class Action>
  void for_each_beside(std::size_t mouth, Action action) const {
    for_each_neighbour(cells_[mouth], [&](const Cell& cell) {
      const auto other = numbers_.find({cell.row, cell.column});
      if (other != numbers_.end()) action(other->second);
    });
  }

  // Returns those of the mouths without a slope that have now got one from their own stream.
  std::vector<std::size_t> measure_rivers(const Drainage& drainage, std::size_t least_cells) {
    const auto area = [&](std::size_t mouth) { return drainage.area(cells_[mouth]); };
    std::vector<std::size_t> by_size(cells_.size());
    std::iota(by_size.begin(), by_size.end(), 0);
    std::ranges::stable_sort(by_size, std::greater(), area);
    std::vector<Index> flooding_area(cells_.size());  // of the largest river that floods each
    std::vector<std::size_t> rivers;
    for (const std::size_t mouth : by_size) {
      if (slopes_[mouth] || area(mouth) * kSideStreamShare < flooding_area[mouth]) continue;
      const std::vector<Cell> stream = drainage.main_stream(cells_[mouth], kSlopeSquareSide);
      if (stream.size() < least_cells) continue;
      slopes_[mouth] = slope_of(Profile(stream, bed_, crests_, cell_size_));
      rivers.push_back(mouth);
      for (std::vector<std::size_t> flooded{mouth}; !flooded.empty();) {
        const std::size_t next = flooded.back();
        flooded.pop_back();
        for_each_beside(next, [&](std::size_t other) {
          if (flooding_area[other] > 0 || height(other) > height(mouth) + kFloodDepth ||
              crest(next, other))
            return;
          flooding_area[other] = area(mouth);
          flooded.push_back(other);
        });
      }
    }
    return rivers;
  }

  // Each mouth gets the slope of the river that would reach it first if they all rose.
  void share_slopes(std::span<const std::size_t> rivers) {
    // A level, a turn, a mouth, and the one from which that gets its slope.
    using Entry = std::tuple<float, std::size_t, std::size_t, std::size_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> shore;
    std::size_t turn = 0;
    for (const std::size_t river : rivers) shore.emplace(height(river), turn++, river, river);
    while (!shore.empty()) {
      const float level = std::get<0>(shore.top());
      const std::size_t mouth = std::get<2>(shore.top());
      const std::size_t giver = std::get<3>(shore.top());
      shore.pop();
      if (giver != mouth && slopes_[mouth]) continue;
      slopes_[mouth] = slopes_[giver];
      for_each_beside(mouth, [&](std::size_t other) {
        if (slopes_[other]) return;
        if (const std::optional<float> top = crest(mouth, other))
          return shore.emplace(std::max(level, *top), turn++, other, mouth);
        slopes_[other] = slopes_[mouth];
        shore.emplace(std::max(level, height(other)), turn++, other, other);
      });
    }
  }

  double cell_size_;
  std::vector<float> heights_;
  Plane<float> bed_;
  CrestHeights crests_;  // but for gates, which an update may move while the slopes must stay
  std::vector<Cell> cells_;
  std::map<std::pair<Index, Index>, std::size_t> numbers_;
  std::vector<std::optional<RiverSlope>> slopes_;
};

}  // namespace

std::vector<RiverSlope> river_slopes(const Problem& problem, std::span<const Outlet> outlets) {
  Window bounds;
  for (const Outlet& one : outlets)
    bounds = bounds | Window{one.row, one.column, one.row + 1, one.column + 1};
  const Mouths mouths(problem, bounds.grown(kSlopeSquareSide) & problem.grid());
  std::vector<RiverSlope> slopes;
  for (const Outlet& outlet : outlets) slopes.push_back(mouths.slope_at(outlet));
  return slopes;
}

}  // namespace flood
