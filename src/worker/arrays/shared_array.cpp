#include "worker/arrays/shared_array.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "model/spaces.hpp"

namespace polder::worker {
namespace {

constexpr Index kMaxHaloWidth = Index{1} << 30;

Point3 halo_widths(const std::vector<Index>& given, std::size_t dimensions) {
  if (given.size() > 1 && given.size() != dimensions) {
    throw UsageError("a halo needs one width for each dimension, or one for all");
  }
  Point3 widths;
  for (std::size_t d = 0; d < dimensions && !given.empty(); ++d) {
    const Index width = given[std::min(d, given.size() - 1)];
    if (width < 0 || width > kMaxHaloWidth) throw UsageError("a halo's width must be 0 to 2^30");
    widths[3 - dimensions + d] = width;
  }
  return widths;
}

Point3 periodic_dimensions(const std::vector<bool>& given, std::size_t dimensions) {
  if (given.size() > 1 && given.size() != dimensions) {
    throw UsageError("`periodic` needs one entry for each dimension, or one for all");
  }
  return halo_widths({given.begin(), given.end()}, dimensions);
}

std::span<const std::uint32_t> sizes_of_owners(const Shape& shape, bool per_pod) {
  return std::span(shape.sizes).last(per_pod ? 1 : shape.depth());
}

// Also adds each layout to `signature`.
std::vector<Distribution> distribute(const core::ArraySpec& spec, const Shape& shape,
                                     std::string& signature) {
  std::vector<Distribution> distributions;
  for (std::size_t pod = 0; pod < (spec.per_pod ? shape.pod_count() : 1); ++pod) {
    const Layout<3> layout = spec.layout(static_cast<int>(pod));
    distributions.emplace_back(layout, sizes_of_owners(shape, spec.per_pod));
    signature += describe(layout.bounds, 3);
    for (const auto& cuts : layout.cuts) signature += fmt::format("({})", fmt::join(cuts, ","));
  }
  return distributions;
}

}  // namespace

SharedArray::SharedArray(core::ArrayId id, const core::ArraySpec& spec, const Shape& shape,
                         Rank self)
    : id_(id),
      name_(spec.name),
      element_(spec.element),
      dimensions_(spec.dimensions),
      per_pod_(spec.per_pod),
      access_(spec.options.access),
      before_(halo_widths(spec.options.halo.before, dimensions_)),
      after_(halo_widths(spec.options.halo.after, dimensions_)),
      shape_(shape),
      pod_size_(shape.sizes.back()),
      self_(self),
      pod_(shape.pod_of(self)),
      signature_(fmt::format("{} {} {} {} {}", index(element_.type), element_.size, per_pod_,
                             index(access_), describe(Box3{before_, after_}, 3))),
      distributions_(distribute(spec, shape, signature_)),
      periodic_(periodic_dimensions(spec.options.halo.periodic, dimensions_)),
      tile_(make_format(self), element_.type) {
  if (periodic_ != Point3{}) signature_ += " periodic " + describe(periodic_, 3);
  for (std::size_t d = 0; d < 3 && !bounds().empty(); ++d) {
    if (periodic_[d] == 0 || std::max(before_[d], after_[d]) <= bounds().extent(d)) continue;
    throw UsageError("a periodic halo cannot be wider than the array");
  }
}

std::vector<Point3> SharedArray::wraps() const {
  std::vector<Point3> found;
  const Point3 extents = minus(bounds().end, bounds().begin);
  const Box3 turns = grown({{0, 0, 0}, {1, 1, 1}}, periodic_, periodic_);
  for_each_row(turns, [&](Point3 turn) {
    for (; turn[2] < turns.end[2]; ++turn[2]) {
      found.emplace_back(turn[0] * extents[0], turn[1] * extents[1], turn[2] * extents[2]);
    }
  });
  return found;
}

void SharedArray::inherit(Chain chain) {
  tile_.restore(std::move(chain));
  is_inherited_ = true;
}

void SharedArray::discard() {
  if (access_ != Access::kClosed || has_halo_at(shape_.pod_level())) {
    throw UsageError(fmt::format("cannot discard array '{}', which others can see", name_));
  }
  tile_.clear();
}

bool SharedArray::open_at(Level level) const {
  if (level == shape_.pod_level()) return access_ != Access::kClosed;
  return (access_ == Access::kOpen || access_ == Access::kOpenOnDemand) && !per_pod_;
}

bool SharedArray::is_on_demand_at(Level level) const {
  return access_ == Access::kOpenOnDemand && !per_pod_ && shape_.depth() > 1 &&
         shape_.sizes.front() > 1 && (level == kJobLevel || level == shape_.pod_level());
}

SpaceId SharedArray::published_space(Level level) const {
  return is_on_demand_at(level) ? space_id(SpaceKind::kOnDemand, index(id_), level)
                                : space_id(SpaceKind::kArray, index(id_));
}

bool SharedArray::has_halo_at(Level level) const {
  return (before_ != Point3{} || after_ != Point3{} || has_ghosts_) &&
         (!per_pod_ || level == shape_.pod_level());
}

std::vector<SharedArray::Share> SharedArray::shares(Pod pod, const Box3& box) const {
  std::vector<Share> found;
  for (const auto& share : distribution(pod).shares(box)) {
    found.push_back({first_rank(pod) + share.member, share.box});
  }
  return found;
}

Box3 SharedArray::tile_of(Rank rank) const {
  const Pod pod = shape_.pod_of(rank);
  return distribution(pod).tile(index(rank) - index(first_rank(pod)));
}

void SharedArray::refuse(const Point3& point) const {
  throw UsageError(fmt::format("index {} is out of range for array '{}', which holds {}",
                               describe(point, dimensions_), name_,
                               describe(bounds(), dimensions_)));
}

Rank SharedArray::owner(const Point3& point) const {
  if (!bounds().contains(point)) refuse(point);
  return first_rank(pod_) + distribution(pod_).owner(point);
}

TileFormat SharedArray::make_format(Rank owner) const {
  const Box3 tile = tile_of(owner);
  return {tile, with_halo(tile), element_.size};
}

const SharedArray::Peer& SharedArray::meet(Rank owner) {
  if (peers_.size() <= index(owner)) peers_.resize(index(owner) + 1);
  auto& peer = peers_[index(owner)];
  peer = std::make_unique<Peer>(make_format(owner), shape_.level_between(self_, owner));
  return *peer;
}

const TileFormat& SharedArray::format_of(Rank owner) { return peer(owner).format; }

Relayout SharedArray::plan_relayout(Level level, const core::LayoutOfPod& layout) const {
  if (!per_pod_ && level != kJobLevel) {
    throw UsageError("it is a job array, so do that in a superstep of the job");
  }
  if (has_ghosts_) throw UsageError("it has ghosts. Use fetch() for an array whose cuts move");
  Relayout change{id_, level};
  for (const Pod pod : per_pod_ ? shape_.pods(level, pod_) : Range<Pod>{Pod{0}, 1}) {
    Layout<3> given = layout(static_cast<int>(pod));
    if (given.bounds != bounds(pod)) {
      throw UsageError(fmt::format("its bounds must stay {}, and not become {}",
                                   describe(bounds(pod), dimensions_),
                                   describe(given.bounds, dimensions_)));
    }
    std::ignore = Distribution(given, sizes_of_owners(shape_, per_pod_));  // refuses wrong cuts now
    change.cuts[pod] = std::move(given.cuts);
  }
  return change;
}

Tile SharedArray::relayout(const Relayout& change) {
  if (!relayouts_) relayouts_.emplace(id_);
  relayouts_->level = change.level;
  for (const auto& [pod, cuts] : change.cuts) {
    distributions_.at(index(pod)) =
        Distribution({bounds(pod), cuts}, sizes_of_owners(shape_, per_pod_));
    relayouts_->cuts[pod] = cuts;
  }
  peers_.clear();
  return std::exchange(tile_, Tile(make_format(self_), element_.type));
}

Point3 SharedArray::point_at(std::span<const Index> indices) const {
  Point3 point;
  std::ranges::copy(indices.first(dimensions_), point.at.end() - dimensions_);
  return point;
}

void SharedArray::require_inside(Pod pod, const Box3& box) const {
  if (bounds(pod).covers(box)) return;
  throw UsageError(fmt::format("box {} is out of range for array '{}', which holds {}",
                               describe(box, dimensions_), name_,
                               describe(bounds(pod), dimensions_)));
}

void SharedArray::require_owned(const Box3& box) const {
  if (tile_.format().tile.covers(box)) return;
  throw UsageError(fmt::format("box {} is out of range for this worker's tile of array '{}', {}",
                               describe(box, dimensions_), name_,
                               describe(tile_.format().tile, dimensions_)));
}

void SharedArray::require_values(std::size_t bytes, Index cells) const {
  if (bytes == cells * element_.size) return;
  throw UsageError(fmt::format("{} cells of array '{}' were named, but {} values were given", cells,
                               name_, bytes / element_.size));
}

Level SharedArray::access_level(Rank owner) {
  const Level level = peer(owner).level;
  if (access_ == Access::kClosed) {
    throw UsageError(fmt::format(
        "array '{}' is closed to undeclared access. Use a view, a halo or a transfer, or declare "
        "it with Access::kOpen",
        name_));
  }
  if (!open_at(level)) {
    throw UsageError(fmt::format(
        "array '{}' is closed to undeclared access between pods, and rank {} is in another pod. "
        "Use a halo or a transfer, or declare it with Access::kOpen",
        name_, index(owner)));
  }
  ever_accessed_ = true;
  return level;
}

}  // namespace polder::worker
