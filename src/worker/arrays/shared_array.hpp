// A declared array: who owns what, who may reach it, and this worker's tile.
#pragma once

#include <memory>

#include "model/distribution.hpp"
#include "model/shape.hpp"
#include "polder/read_kinds.hpp"
#include "worker/arrays/layouts.hpp"
#include "worker/arrays/tile.hpp"

namespace polder::worker {

// Functions that take the program's indices throw UsageError if these are wrong.
class SharedArray {
 public:
  struct Share {
    Rank owner;
    Box3 box;
  };

  SharedArray(core::ArrayId id, const core::ArraySpec& spec, const Shape& shape, Rank self);

  core::ArrayId id() const { return id_; }
  const std::string& name() const { return name_; }
  const core::Element& element() const { return element_; }
  std::size_t dimensions() const { return dimensions_; }
  bool per_pod() const { return per_pod_; }
  const std::string& signature() const { return signature_; }  // equal for equal declarations
  Tile& tile() { return tile_; }

  void inherit(Chain chain);
  bool is_inherited() const { return is_inherited_; }
  void discard();

  bool open_at(Level level) const;
  bool is_on_demand_at(Level level) const;
  SpaceId published_space(Level level) const;
  core::ReadKinds read_kind() const { return core::read_kind(element_.type, dimensions_); }
  bool has_halo_at(Level level) const;
  bool may_show_own_cells() const { return has_ghosts_ || periodic_ != Point3{}; }  // in a halo
  std::vector<Point3> wraps() const;  // from a cell to each place where a halo may show it
  void add_ghosts() { has_ghosts_ = true; }
  Box3 with_halo(const Box3& tile) const { return grown(tile, before_, after_); }
  Box3 seen_from(const Box3& tile) const { return grown(tile, after_, before_); }

  // A job array is the same for every pod.
  const Box3& bounds(Pod pod) const { return distribution(pod).bounds(); }
  const Box3& bounds() const { return bounds(pod_); }
  std::vector<Share> shares(Pod pod, const Box3& box) const;
  std::vector<Share> shares(const Box3& box) const { return shares(pod_, box); }
  Box3 tile_of(Rank rank) const;
  Rank owner(const Point3& point) const;
  const TileFormat& format_of(Rank owner);

  // Asks the program for a layout of each copy that the group at `level` holds.
  Relayout plan_relayout(Level level, const core::LayoutOfPod& layout) const;
  // This worker's new tile is all zeros. Returns the old one.
  Tile relayout(const Relayout& change);
  const std::optional<Relayout>& relayouts() const { return relayouts_; }  // all of them in one

  // Gives `visit` the number, the owner and the offset in that owner's tile of each point, in a
  // list with this array's own dimensions.
  template <class Visit>
  void locate(std::span<const Index> indices, Visit visit) {
    if (dimensions_ == 1) return locate<1>(indices, visit);
    dimensions_ == 2 ? locate<2>(indices, visit) : locate<3>(indices, visit);
  }
  Point3 point_at(std::span<const Index> indices) const;  // the first of such a list
  void require_inside(Pod pod, const Box3& box) const;
  void require_inside(const Box3& box) const { require_inside(pod_, box); }
  void require_owned(const Box3& box) const;
  void require_values(std::size_t bytes, Index cells) const;

  Rank self() const { return self_; }
  Level level_of(Rank owner) { return peer(owner).level; }

  // The level of an undeclared access, which must be allowed.
  Level access_level(Rank owner);
  bool ever_accessed() const { return ever_accessed_; }

 private:
  const Distribution& distribution(Pod pod) const {
    return distributions_[per_pod_ ? index(pod) : 0];
  }
  Rank first_rank(Pod pod) const { return Rank{} + (per_pod_ ? index(pod) : 0) * pod_size_; }
  template <std::size_t N, class Visit>
  void locate(std::span<const Index> indices, Visit& visit) {
    const Distribution& cut = distribution(pod_);
    const Box<N> inside = core::narrow<N>(cut.bounds());
    Rank first = first_rank(pod_);
    for (std::size_t d = 0; d < 3 - N; ++d) first = first + cut.owner_along(d, 0);
    for (std::size_t number = 0; number < indices.size() / N; ++number) {
      Point<N> given;
      for (std::size_t d = 0; d < N; ++d) given[d] = indices[number * N + d];
      const Point3 point = core::widen(given);
      if (!inside.contains(given)) refuse(point);
      Rank owner = first;
      for (std::size_t d = 3 - N; d < 3; ++d) owner = owner + cut.owner_along(d, point[d]);
      visit(number, owner, peer(owner).format.offset(point));
    }
  }
  [[noreturn]] void refuse(const Point3& point) const;
  TileFormat make_format(Rank owner) const;

  core::ArrayId id_;
  std::string name_;
  core::Element element_;
  std::size_t dimensions_;
  bool per_pod_;
  Access access_;
  Point3 before_;
  Point3 after_;
  const Shape& shape_;
  std::size_t pod_size_;
  Rank self_;
  Pod pod_;
  std::string signature_;
  std::vector<Distribution> distributions_;
  Point3 periodic_;  // 0 for a dimension that is not periodic, and else 1
  bool has_ghosts_ = false;
  std::optional<Relayout> relayouts_;
  Tile tile_;

  struct Peer {
    TileFormat format;
    Level level;
  };
  const Peer& peer(Rank owner) {
    return index(owner) < peers_.size() && peers_[index(owner)] ? *peers_[index(owner)]
                                                                : meet(owner);
  }
  const Peer& meet(Rank owner);
  std::vector<std::unique_ptr<Peer>> peers_;  // by rank, made at the first access
  bool ever_accessed_ = false;
  bool is_inherited_ = false;
};

}  // namespace polder::worker
