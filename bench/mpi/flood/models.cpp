#include "mpi/flood/models.hpp"

#include "mpi/flood/wet_chunks.hpp"

namespace bench {
namespace {

using flood::Water;
using flood::Window;
using flood::kernel::Cells;

// Water, and the same as the fields that messages and checkpoints copy.
struct Buffer {
  explicit Buffer(const Window& window) : memory(window), water(memory.water()) {
    for (const flood::Plane<float>& plane : water.planes()) {
      fields.push_back({plane.data, {0, window.top, window.left}, plane.stride});
    }
  }

  flood::WaterBuffer memory;
  Water water;
  std::vector<Field> fields;
};

// Steps only the wet ground and its shore.
class Skipping : public Flood {
 public:
  Skipping(const flood::Problem& problem, const Window& cells)
      : window_(cells.grown(1)),
        first_(window_),
        wet_(window_),
        time_step_(problem.time_step.value()),
        model_(problem),
        ground_(problem, window_) {
    ground_.fill_initial(problem, first_.water);
    wet_.survey(cells, rests_in(first_.water));
  }

  void prepare(Index first, Index count) override {
    terms_from_ = first;
    terms_.clear();
    for (Index step = first; step < first + count; ++step) {
      terms_.push_back(model_.terms({static_cast<double>(step) * time_step_, time_step_}, window_));
    }
    for (const Window& cells : model_.stirred(terms_)) wet_.mark(cells);
  }

 protected:
  void step_into(const Water& next, const Window& part, Index step, Cells where) const {
    model_.step(terms_[step - terms_from_], ground_.view(), water(step), next, part, {}, where);
  }

  WetChunks::Rests rests_in(const Water& water) const {
    return [this, &water](const Window& part) { return model_.rests(ground_.view(), water, part); };
  }

  Window window_;
  Buffer first_;
  WetChunks wet_;

 private:
  double time_step_;
  flood::Model model_;
  flood::Ground ground_;
  Index terms_from_ = 0;
  std::vector<flood::Model::Terms> terms_;
};

// Cells that are skipped have the same values in both.
class TwoBuffers final : public Skipping {
 public:
  TwoBuffers(const flood::Problem& problem, const Window& cells)
      : Skipping(problem, cells), second_(window_) {
    flood::copy(first_.water, second_.water, window_);
  }

  const Water& water(Index step) const override { return buffer(step).water; }
  std::span<const Field> fields(Index step) const override { return buffer(step).fields; }

  void step(const Box& box, Index step) override {
    wet_.for_each_active(window_of(box), [this, step](const Window& part) {
      step_into(water(step + 1), part, step, Cells::kInSkewedTile);
      wet_.survey_shore(part, rests_in(water(step + 1)));
    });
  }

  void note_set(const Box& box, Index step) override {
    flood::copy(water(step), water(step + 1), window_of(box));
    wet_.survey(window_of(box), rests_in(water(step)));
  }

 private:
  const Buffer& buffer(Index step) const { return step % 2 == 0 ? first_ : second_; }

  Buffer second_;
};

// A band of rows is stepped into a scratch buffer, and put back once the next band has read it.
class InPlace final : public Skipping {
 public:
  InPlace(const flood::Problem& problem, const Window& cells)
      : Skipping(problem, cells), scratch_({0, window_.left, 2 * kBandRows, window_.right}) {}

  const Water& water(Index /*step*/) const override { return first_.water; }
  std::span<const Field> fields(Index /*step*/) const override { return first_.fields; }

  void step(const Box& box, Index step) override {
    const Window cells = window_of(box);
    std::vector<Window> waiting;
    std::vector<Window> stepped;
    for (Index top = band_top(cells.top); top < cells.bottom + kBandRows; top += kBandRows) {
      wet_.for_each_active(cells.rows_between(top, top + kBandRows), [&](const Window& part) {
        step_into(scratch_for(part), part, step, Cells::kAnywhere);
        stepped.push_back(part);
      });
      for (const Window& part : waiting) {
        flood::copy(scratch_for(part), first_.water, part);
        wet_.survey_shore(part, rests_in(first_.water));
      }
      waiting.swap(stepped);
      stepped.clear();
    }
  }

  void note_set(const Box& box, Index /*step*/) override {
    wet_.survey(window_of(box), rests_in(first_.water));
  }

 private:
  static constexpr Index kBandRows = 8;

  Index band_top(Index row) const { return row - (row - window_.top) % kBandRows; }

  Water scratch_for(const Window& part) const {
    const Index top = part.top - (part.top - window_.top) % (2 * kBandRows);
    return Water::from([&](std::size_t number) {
      flood::Plane<float> plane = scratch_.water().planes()[number];
      plane.window.top = top;
      plane.window.bottom = top + 2 * kBandRows;
      return plane;
    });
  }

  flood::WaterBuffer scratch_;
};

}  // namespace

std::unique_ptr<Flood> flood_in_two_buffers(const flood::Problem& problem, const Box& cells) {
  return std::make_unique<TwoBuffers>(problem, window_of(cells));
}

std::unique_ptr<Flood> flood_in_place(const flood::Problem& problem, const Box& cells) {
  return std::make_unique<InPlace>(problem, window_of(cells));
}

}  // namespace bench
