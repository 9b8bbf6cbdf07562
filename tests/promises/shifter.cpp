// A program of observed values and changing layouts. shifter.py works out what each record must be,
// given what was observed.
//
// A row holds 1, 2, 3... times its value, so one number stands for it. The job's cuts follow from
// what was observed, as do all values, and some tiles are empty.
#include <algorithm>
#include <random>

#include "nest.hpp"

namespace promises {
namespace {

constexpr Index kRowsEach = 3;  // on average

class Shifter : public Nest {
 public:
  using Nest::Nest;

 private:
  std::vector<Word> read(const Step& step, const Place& place, Word turn) override {
    const bool in_pod = place.level == pod_level_;
    const Index row = mix(turn, job_.rank()) % (ranks_ * kRowsEach);
    const Index pod_row = row % (job_.pod().size() * kRowsEach);
    const auto draw = [] { return static_cast<Word>(std::random_device()()); };
    return {level_of(row) < place.nearest_get ? 0 : value_of(step.get_box(field_, box(row)).data()),
            in_pod ? value_of(step.get_box(basin_, box(pod_row)).data()) : 0,
            in_pod ? read_view(step, field_, place.nearest) : 0,
            in_pod ? read_view(step, basin_, 0) : 0,
            in_pod && (turn + job_.rank()) % 3 == 0 ? step.observe(draw) : 0};
  }

  void write(const Step& step, const Place& place, Word turn, Word value) override {
    std::vector<Cell> cells(options_.width);
    fill(cells.data(), value);
    const Index row = value % (ranks_ * kRowsEach);
    if (turn % 2 == 0) step.add(field_, box(row), cells);
    if (turn % 2 == 1) step.put(field_, box(row), cells);
    if (place.level == 0) step.max(highest_, value);
    if (place.level != pod_level_) return;
    step.add(basin_, box(row % (job_.pod().size() * kRowsEach)), cells);
    if (turn % 4 == 0) step.relayout(basin_, [&](int) { return layout(job_.pod().size(), turn); });
  }

  void end_whole_superstep(const Step& step) override {
    step.relayout(field_, layout(ranks_, step.get(highest_)));
  }

  // The tile, and for the field those rows of the halo whose level has a documented value.
  Word read_view(const Step& step, Grid grid, int nearest) const {
    const auto view = step.read(grid);
    const Box tile = view.tile();
    if (tile.empty()) return 0;
    Word digest = 0;
    const Index last = std::min(tile.end[0], job_.bounds(grid).end[0] - 1);
    for (Index row = std::max<Index>(tile.begin[0] - 1, 0); row <= last; ++row) {
      if (nearest == 0 || level_of(row) >= nearest) digest = mix(digest, value_of(view.row(row)));
    }
    return digest;
  }

  int level_of(Index row) const {
    const int owner = job_.owner(field_, {row, 0});
    int level = pod_level_;
    while (owner / job_.group(level).size() != job_.rank() / job_.group(level).size()) --level;
    return level;
  }

  Box box(Index row) const { return {{row, 0}, {row + 1, options_.width}}; }

  polder::Layout<2> layout(Index workers, Word salt) const {
    const Index rows = workers * kRowsEach;
    polder::Layout<2> cut{{{0, 0}, {rows, options_.width}}};
    for (Word at = 1; at < workers; ++at) cut.cuts[0].push_back(mix(salt, at) % (rows + 1));
    std::ranges::sort(cut.cuts[0]);
    return cut;
  }

  polder::ArrayOptions halo_{{{1, 0}, {1, 0}}};
  Grid field_ = job_.array<Cell>("field", layout(ranks_, 0), halo_);
  Grid basin_ = job_.pod_array<Cell, 2>(
      "basin", [&](int) { return layout(job_.pod().size(), 0); }, halo_);
  polder::State<Word> highest_ = job_.state<Word>("highest");
};

}  // namespace
}  // namespace promises

int main(int count, char** words) { return promises::run<promises::Shifter>(count, words); }
