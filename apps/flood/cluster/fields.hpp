#pragma once

#include <polder/stencil.hpp>

#include "cluster/editor_mail.hpp"
#include "cluster/structure_network.hpp"
#include "core/ground.hpp"

namespace flood {

using Slice = polder::Slice<2>;

inline Window window_of(const polder::Box<2>& box) {
  return box.empty() ? Window{} : Window{box.begin[0], box.begin[1], box.end[0], box.end[1]};
}

inline polder::Box<2> box_of(const Window& window) {
  return {{window.top, window.left}, {window.bottom, window.right}};
}

// The forecast's cells in a stencil, and a slice of them as the model's planes.
class Fields {
 public:
  // `complete_problem` is called before this worker needs more of the problem than its Outline.
  Fields(polder::Job& job, const Problem& problem, std::optional<Index> exchange_every,
         bool has_peaks, std::function<void()> complete_problem);

  void complete_problem() const { complete_problem_(); }

  const polder::Stencil<2>& stencil() const { return stencil_; }
  std::span<const polder::Field<float>> water_fields() const { return water_; }
  std::span<const polder::Record<float>> records() const { return records_; }
  const std::optional<StructureNetwork>& network() const { return network_; }  // if it has nodes

  GroundView ground(const Slice& slice) const;
  WaterView water(const Slice& slice) const;
  Water next_water(const Slice& slice) const;
  Nodes nodes(const Slice& slice) const { return network_ ? network_->nodes(slice) : Nodes(); }
  Peaks peaks(const Slice& slice) const;
  HazardPeaks hazard_peaks(const Slice& slice) const;  // absent if there are none

  // Each worker searches its own cells, and the editor judges. It stands where a loop of the job
  // may.
  void check_requirements(const polder::Job& job, const Problem& problem) const;

  // Every worker's box, by rank. It stands where a loop of the job may.
  std::vector<Window> gather_boxes(const polder::Job& job) const;

  // The same, before and after a boundary of the job.
  void give_box(const polder::Step& step) const;
  std::vector<Window> given_boxes(const polder::Scope& scope) const { return scope.get(boxes_); }

 private:
  std::function<void()> complete_problem_;
  polder::Stencil<2> stencil_;
  std::array<polder::Field<float>, Water::kPlaneCount> water_;
  polder::Constant<float> bed_;
  float uniform_roughness_;
  std::optional<polder::Constant<float>> roughness_;
  std::optional<polder::Constant<CoastPlace>> masks_;
  float uniform_infiltration_;
  std::optional<polder::Constant<float>> infiltration_;
  polder::Record<float> greatest_depth_;
  polder::Record<float> arrival_time_;
  std::optional<polder::Record<float>> peak_time_;
  std::optional<polder::Record<float>> time_flooded_;
  std::optional<polder::Record<float>> peak_height_;
  bool has_hazard_ = false;
  polder::Record<float> greatest_speed_;
  polder::Record<float> greatest_hazard_;
  std::vector<polder::Record<float>> records_;  // all that it has
  std::optional<StructureNetwork> network_;
  polder::List<Window> boxes_;
  EditorMail<Finding> findings_;
  polder::State<std::int32_t> is_checked_;
};

}  // namespace flood
