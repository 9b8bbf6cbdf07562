#include "cluster/fields.hpp"

#include "core/parallel.hpp"
#include "core/requirements.hpp"
#include "core/updates.hpp"

namespace flood {
namespace {

constexpr std::chrono::nanoseconds kCellTime{4};  // on a core whose other thread is busy too

template <class T>
Plane<T> plane_of(const polder::FieldView<T, 2>& view, const polder::Box<2>& box) {
  if (box.empty()) return {};
  return {&view(box.begin[0], box.begin[1]), window_of(box), view.row_stride()};
}

template <class T>
polder::Constant<T> declare_constant(const Fields& fields, polder::Stencil<2>& stencil,
                                     const Problem& problem,
                                     void (*read)(const Problem&, const Plane<T>&),
                                     T outside = {}) {
  return stencil.constant<T>(
      [&fields, &problem, read](const polder::Box<2>& box, const polder::FieldView<T, 2>& cells) {
        fields.complete_problem();
        read(problem, plane_of(cells, box));
      },
      outside);
}

}  // namespace

Fields::Fields(polder::Job& job, const Problem& problem, std::optional<Index> exchange_every,
               bool has_peaks, std::function<void()> complete_problem)
    : complete_problem_(std::move(complete_problem)),
      stencil_(job, "flood", {problem.rows, problem.columns}, 1,
               {.cell_time = kCellTime,
                .exchange_every = exchange_every,
                .access = polder::Access::kClosed}),
      water_{stencil_.field<float>("depth"), stencil_.field<float>("east"),
             stencil_.field<float>("south"), stencil_.field<float>("east velocity"),
             stencil_.field<float>("south velocity")},
      bed_(declare_constant(*this, stencil_, problem, read_bed, kWall)),
      uniform_roughness_(problem.manning * problem.manning),
      uniform_infiltration_(problem.infiltration),
      boxes_(job.list<Window>("boxes")),
      findings_(job, "findings"),
      is_checked_(job.state<std::int32_t>("requirements are checked")) {
  use_threads(stencil_.threads());
  if (problem.manning_field)
    roughness_ = declare_constant(*this, stencil_, problem, read_roughness);
  if (has_masks(problem)) masks_ = declare_constant(*this, stencil_, problem, read_masks);
  if (problem.infiltration_field)
    infiltration_ = declare_constant(*this, stencil_, problem, read_infiltration);
  if (const Wiring wiring(problem); !wiring.nodes.empty()) network_.emplace(job, stencil_, wiring);
  if (!has_peaks) return;
  const auto add_record = [&](const char* name) {
    return records_.emplace_back(stencil_.record<float>(name));
  };
  greatest_depth_ = add_record("greatest depth");
  arrival_time_ = add_record("arrival time");
  if (problem.records.peak_time) peak_time_ = add_record("peak time");
  if (problem.records.time_flooded) time_flooded_ = add_record("time flooded");
  if (problem.records.peak_height) peak_height_ = add_record("peak height");
  if (problem.hazard == Hazard::kNone) return;
  has_hazard_ = true;
  greatest_speed_ = add_record("greatest speed");
  greatest_hazard_ = add_record("greatest hazard");
}

GroundView Fields::ground(const Slice& slice) const {
  GroundView ground{.bed = plane_of(slice.read(bed_), slice.box()),
                    .uniform_roughness = uniform_roughness_,
                    .uniform_infiltration = uniform_infiltration_};
  if (roughness_) ground.roughness = plane_of(slice.read(*roughness_), slice.box());
  if (masks_) ground.masks = plane_of(slice.read(*masks_), slice.box());
  if (infiltration_) ground.infiltration = plane_of(slice.read(*infiltration_), slice.box());
  return ground;
}

WaterView Fields::water(const Slice& slice) const {
  return WaterView::from(
      [&](std::size_t number) { return plane_of(slice.read(water_[number]), slice.box()); });
}

Water Fields::next_water(const Slice& slice) const {
  return Water::from(
      [&](std::size_t number) { return plane_of(slice.write(water_[number]), slice.box()); });
}

Peaks Fields::peaks(const Slice& slice) const {
  const auto plane = [&](std::optional<polder::Record<float>> record) {
    return record ? plane_of(slice.update(*record), slice.owned()) : Plane<float>();
  };
  return {plane(greatest_depth_), plane(arrival_time_), plane(peak_time_), plane(time_flooded_),
          plane(peak_height_)};
}

HazardPeaks Fields::hazard_peaks(const Slice& slice) const {
  if (!has_hazard_) return {};
  return {plane_of(slice.update(greatest_speed_), slice.owned()),
          plane_of(slice.update(greatest_hazard_), slice.owned())};
}

void Fields::check_requirements(const polder::Job& job, const Problem& problem) const {
  if (problem.requirements.empty()) return;
  const auto give = [&](const polder::Step& step) {
    return search_cells(problem, window_of(stencil_.own(step).box()));
  };
  const auto take = [&](const polder::Step&, const std::vector<Finding>& findings) {
    check_findings(problem, findings);
    tell(remarks_on(problem, findings));
  };
  for (const polder::Step& step : job.once()) {
    findings_.gather(give, take);
    step.max(is_checked_, 1);  // so that nobody begins before that
  }
}

std::vector<Window> Fields::gather_boxes(const polder::Job& job) const {
  for (const polder::Step& step : job.once()) give_box(step);
  return given_boxes(job);
}

void Fields::give_box(const polder::Step& step) const {
  step.all_gather(boxes_, window_of(stencil_.own(step).box()));
}

}  // namespace flood
