// A program of halos, transfers and split pod boundaries, with regions of any size. tiler.py works
// out what each record must be.
//
// Arrays are made of blocks: WIDTH cells of one row, which hold 1, 2, 3... times the block's value.
// Every write keeps that form, so one number stands for a block, and one misplaced cell shows.
#include <array>

#include "nest.hpp"

namespace promises {
namespace {

using polder::Access;

constexpr Index kRows = 3;  // of blocks, in a tile of the field or the basin

class Tiler : public Nest {
 public:
  explicit Tiler(const Options& options) : Nest(options) {
    for (int level = 0; level <= pod_level_; ++level) {
      for (int rank = 0; rank < ranks_; ++rank) declare_transfers(level, rank);
    }
  }

 private:
  // Each worker's first row of the basin goes to the same place in the next group of each level.
  void declare_transfers(int level, int rank) {
    const int size = job_.group(level).size();
    const int child = size / static_cast<int>(job_.shape()[level]);
    const int to = rank / size * size + (rank + child) % size;
    const auto source = basin_.part(rank / pod_size_, basin_block(rank, 0));
    job_.transfer(level, source, inbox_.part(block(to * job_.levels() + level)));
    if (level == 0) job_.transfer(0, source, basin_.part(to / pod_size_, basin_block(to, 2)));
  }

  std::vector<Word> read(const Step& step, const Place& place, Word turn) override {
    std::vector<Word> words{read_collectives(step, place.level), 0, 0, 0};
    if (place.level == pod_level_) {
      words[1] = read_field(step, place.nearest);
      words[2] = read_basin(step);
      words[3] = mix(read_rows(step, inbox_, job_.rank() * job_.levels(), job_.levels()),
                     read_rows(step, ledger_, job_.rank() * 2, 2));
    }
    for (int at = 0; at <= pod_level_; ++at) {
      const bool skipped = at < std::max(place.nearest_get, outermost_open_);
      words.push_back(skipped ? 0 : read_ledger(step, peer(at, turn)));
    }
    return words;
  }

  void write(const Step& step, const Place& place, Word turn, Word value) override {
    const bool in_pod = place.level == pod_level_;
    // Most boundaries have no collective, and so wait for the worker's sources alone.
    if (in_pod ? turn % 8 == 0 : place.epoch % 4 == 0) contribute(step, place.level, value);
    for (int at = outermost_open_; at <= pod_level_; ++at) {
      if (at >= place.level || turn % 4 == 0) write_ledger(step, peer(at, value), mix(value, at));
    }
    if (in_pod) write_views(step, turn, value);
  }

  void write_views(const Step& step, Word turn, Word value) const {
    const Box row = basin_block(job_.rank(), turn % kRows);
    fill(&step.write(basin_, row)[row.begin], value);
    const Box own = block(job_.rank() * 2 + 1);
    fill(&step.update(ledger_, own)[own.begin], mix(value, 3));
    const auto field = step.overwrite(field_);
    const Index top = job_.rank() * kRows;
    for (const int edge : {0, 2}) fill(field.row(top + edge), mix(value, edge));
    if (turn % 3 != 1) {
      // Only the first row is a transfer's source, so naming the second holds the transfer back.
      const std::array named{basin_block(job_.rank(), value % 2)};
      if (turn % 2 == 0) step.arrive();
      if (turn % 2 == 1) step.arrive_with(basin_, named);
      if (outermost_open_ <= pod_level_) write_ledger(step, peer(pod_level_, turn), mix(value, 9));
    }
    fill(field.row(top + 1), mix(value, 1));
  }

  Word read_field(const Step& step, int nearest) const {
    // A halo cell whose level is between arrive() and wait() has no documented value.
    const polder::Group open = job_.group(nearest);
    const Index above = open.member() > 0 ? 1 : 0;
    const Index below = open.member() + 1 < open.size() ? 1 : 0;
    return read_rows(step, field_, job_.rank() * kRows - above, above + kRows + below);
  }

  Word read_basin(const Step& step) const {
    const auto basin = step.read(basin_);
    const polder::Point<2> corner = basin.tile().begin;
    Word digest = 0;
    for (Index row = -1; row <= kRows; ++row) {
      for (const Index column : {-width_, Index{0}, width_}) {
        digest = mix(digest, value_of(&basin(corner[0] + row, corner[1] + column)));
      }
    }
    return digest;
  }

  Word read_rows(const Step& step, Grid grid, Index first, Index count) const {
    const auto view = step.read(grid);
    Word digest = 0;
    for (Index row = first; row < first + count; ++row) {
      digest = mix(digest, value_of(view.row(row)));
    }
    return digest;
  }

  Word read_ledger(const Step& step, Index owner) const {
    const std::array<polder::Point<2>, 2> ends{{{owner * 2 + 1, width_ - 1}, {owner * 2, 0}}};
    const std::vector<Cell> gathered = step.gather(ledger_, ends);
    const Word whole = value_of(step.get_box(ledger_, block(owner * 2)).data());
    return mix(mix(whole, gathered[0] / width_), gathered[1]);
  }

  void write_ledger(const Step& step, Index owner, Word value) const {
    std::vector<Cell> cells(width_);
    fill(cells.data(), value);
    const Box box = block(owner * 2);
    if (value % 4 == 0) step.put(ledger_, box, cells);
    if (value % 4 == 1) step.add(ledger_, box, cells);
    if (value % 4 == 2) step.min(ledger_, box, cells);
    if (value % 4 == 3) step.max(ledger_, box, cells);
  }

  void contribute(const Step& step, int level, Word value) const {
    const polder::Group group = job_.group(level);
    const std::vector<Word> values(value % 3, value);
    step.min(minima_[level], value);
    step.all_gather(gathered_[level], values);
    step.broadcast(broadcasts_[level], value, group.first_rank() + group.size() - 1);
  }

  Word read_collectives(const Step& step, int level) const {
    const std::vector<Word> all = step.get(gathered_[level]);
    const Word digest = std::accumulate(all.begin(), all.end(), step.get(minima_[level]), mix);
    return digest ^ step.get(broadcasts_[level]);
  }

  Box block(Index row, Index column = 0) const {
    return {{row, column * width_}, {row + 1, (column + 1) * width_}};
  }

  Box basin_block(int rank, Index row) const {
    const int member = rank % pod_size_;
    return block(member / across_ * kRows + row, member % across_);
  }

  Grid strips(const std::string& name, Index rows_each, polder::ArrayOptions options) {
    const Box bounds{{0, 0}, {ranks_ * rows_each, width_}};
    return job_.array<Cell>(name, polder::Layout<2>::strips(bounds, job_.ranks()), options);
  }

  // Two tiles across if the pod's size is even, so that halos have corners.
  polder::Layout<2> basin_layout() const {
    const Box bounds{{0, 0}, {pod_size_ / across_ * kRows, across_ * width_}};
    auto layout = polder::Layout<2>::strips(bounds, pod_size_ / across_);
    if (across_ == 2) layout.cuts[1] = {width_};
    return layout;
  }

  Index width_ = options_.width;
  int pod_size_ = job_.pod().size();
  int across_ = 2 - pod_size_ % 2;
  Word openness_ = options_.seed % 3;
  int outermost_open_ = std::array{pod_level_ + 1, pod_level_, 0}[openness_];
  Grid field_ = strips("field", kRows, {{{1, 0}, {1, 0}}, Access::kClosed});
  Grid basin_ = job_.pod_array<Cell, 2>("basin", [&](int) { return basin_layout(); },
                                        {{{1, width_}, {1, width_}}, Access::kClosed});
  Grid inbox_ = strips("inbox", job_.levels(), {{}, Access::kClosed});
  Grid ledger_ = strips(
      "ledger", 2, {{}, std::array{Access::kClosed, Access::kOpenInPod, Access::kOpen}[openness_]});
  std::vector<polder::State<Word>> minima_ = state_for_each_level<Word>("minimum");
  std::vector<polder::State<Word>> broadcasts_ = state_for_each_level<Word>("broadcast");
  std::vector<polder::List<Word>> gathered_ =
      for_each_level("gathered", [&](const std::string& name) { return job_.list<Word>(name); });
};

}  // namespace
}  // namespace promises

int main(int count, char** words) { return promises::run<promises::Tiler>(count, words); }
