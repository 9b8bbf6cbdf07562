#include "plan/rehearsal.hpp"

#include <numeric>

#include "core/stepper.hpp"
#include "plan/miniature.hpp"

namespace flood {
namespace {

constexpr Index kMostSide = 128;
constexpr Index kLeastSpacing = 4;  // so that it costs about 1/64 of a small forecast
constexpr Index kMostThinning = 8;  // of the sample, for a long forecast
constexpr Index kStepsPerLook = 16;
constexpr float kLikelyDepth = 5;  // of a flood that has yet to come

// In steps of one cell. A rehearsal is made small enough to expect this, and stops at twice it.
constexpr double kBudget = 6e7;
constexpr Index kRowCost = 64;  // beyond that of its cells

Index sample_spacing(const Problem& problem) {
  return std::max((std::max(problem.rows, problem.columns) - 1) / kMostSide + 1, kLeastSpacing);
}

// A whole forecast in one block.
class Rehearsal {
 public:
  explicit Rehearsal(Problem problem)
      : problem_(std::move(problem)),
        stepper_(problem_, problem_.grid(), problem_.grid()),
        buffer_(with_halo(problem_.grid())),
        store_(Batch::store_size(problem_.grid())) {
    stepper_.fill_initial(buffer_.water());
    clock_ = Clock(problem_, look());
  }

  const Problem& problem() const { return problem_; }

  bool is_affordable() const {
    Clock flooded(problem_, {.deepest = std::max(look().deepest, kLikelyDepth)});
    return problem_.duration / flooded.next(problem_).length <= affordable_steps();
  }

  // For each cell, the part of the forecast in which it is wet. A time that the rehearsal does not
  // reach counts as wet everywhere, which leads back to even cuts.
  std::vector<double> run() {
    std::vector<double> wetness(problem_.grid().size(), 1);
    const WaterBuffer at_start(problem_.grid());
    while (!clock_.finished(problem_) &&
           static_cast<double>(clock_.steps() + clock_.steps_taken_back()) <
               2 * affordable_steps()) {
      copy(buffer_.water(), at_start.water(), problem_.grid());
      std::vector<double> after = wetness;
      stepper_.deepest() = 0;
      while (!clock_.awaits_review()) take_steps(after);
      const Survey end = look();
      if (clock_.review(problem_, {std::max(stepper_.deepest(), end.deepest), end.fastest})) {
        wetness = std::move(after);
      } else {
        copy(at_start.water(), buffer_.water(), problem_.grid());
        stepper_.forget_dry_cells();
      }
    }
    return wetness;
  }

 private:
  double affordable_steps() const {
    return kBudget / static_cast<double>(problem_.rows * (problem_.columns + kRowCost));
  }

  Survey look() const { return survey(buffer_.water(), problem_.grid(), problem_.dry_depth); }

  // Takes a few steps, and their time off the wetness of the cells that end dry.
  void take_steps(std::vector<double>& wetness) {
    const Window grid = problem_.grid();
    const double since = clock_.time();
    for (Index step = 0; step < kStepsPerLook && !clock_.awaits_review(); ++step) {
      const Batch batch(grid, {{clock_.next(problem_), grid}}, store_.data());
      stepper_.step_alone(buffer_.water(), batch);
    }
    const double part = (clock_.time() - since) / problem_.duration;
    auto cell = wetness.begin();
    for (Index row = 0; row < problem_.rows; ++row) {
      for (const float depth : std::span(buffer_.water().depth.at(row, 0), problem_.columns)) {
        *cell++ -= depth < problem_.dry_depth ? part : 0;
      }
    }
  }

  Problem problem_;
  Stepper stepper_;
  WaterBuffer buffer_;
  std::vector<float> store_;
  Clock clock_;
};

// Dry cells count as the mean cell does. So however wrong the guess is, nobody owns more than about
// twice an even share of the cells, and of the memory.
void hedge(std::vector<double>& wetness) {
  const double mean =
      std::accumulate(wetness.begin(), wetness.end(), 0.0) / static_cast<double>(wetness.size());
  for (double& value : wetness) value += (1 - value) * mean;
}

}  // namespace

std::vector<float> read_sample(const Problem& problem, int share, int shares) {
  return read_share(miniature(problem, sample_spacing(problem)), share, shares);
}

Problem rehearsed(Problem problem, std::vector<float> sample) {
  const Problem small = with_shares(miniature(problem, sample_spacing(problem)), std::move(sample));
  const Index thinning = first_where(
      1, kMostThinning, [&](Index by) { return Rehearsal(miniature(small, by)).is_affordable(); });
  Rehearsal rehearsal(miniature(small, thinning));
  std::vector<double> wetness = rehearsal.run();
  hedge(wetness);
  problem.wetness = [wetness, spacing = sample_spacing(problem) * thinning,
                     columns = rehearsal.problem().columns](Index row, Index column) {
    return static_cast<float>(wetness[row / spacing * columns + column / spacing]);
  };
  return problem;
}

}  // namespace flood
