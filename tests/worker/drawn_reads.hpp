// A seeded program on one default array, and a serial model of it. Each worker reads the same few
// cells for a while and then others, as all change them by views, small writes and large ones.
#pragma once

#include <functional>
#include <polder/polder.hpp>
#include <random>

namespace polder::testing {

class DrawnReads {
 public:
  DrawnReads(std::uint64_t seed, int pods, int pod_size, Index steps)
      : seed_(seed), pod_size_(pod_size), ranks_(pods * pod_size), steps_(steps) {
    auto draw = random_for(-1, 0);
    has_halo_ = draw(3) > 0;
    moves_cuts_ = draw(3) == 0;
    phase_steps_ = std::array{1, 5, 11, 1000}[draw(4)];
    oddity_gap_ = std::array{4, 30, 1000}[draw(3)];
    for (Point<2>& cell : hot_) cell = {draw(rows()), draw(kColumns)};
  }

  // Prints what oracle() gives. It calls `pause` with the number of each step of the pod.
  void run(
      Job& job, const std::function<void(Index)>& pause = [](Index) {}) const {
    const auto cells = job.array<Word>("cells", layout(0), {halo(has_halo_ ? 1 : 0)});
    const auto seen = job.state<Word>("seen");
    for (auto& epoch : job.supersteps(kEpochs)) {
      for (auto& step : epoch.pod().supersteps(steps_)) {
        const Index number = epoch.number() * steps_ + step.number();
        pause(number);
        play(step, cells, seen, draw_turn(job.rank(), number));
      }
      if (moves_cuts_) epoch.relayout(cells, layout(epoch.number() + 1));
    }
    for (auto& step : job.once()) {
      step.sum(seen, stirred(step.get(seen), step.get_box(cells, job.tile(cells))));
    }
    if (job.rank() == 0) job.print(std::to_string(job.get(seen)));
  }

  std::string oracle() const {
    Serial serial{std::vector<Word>(rows() * kColumns), {}, std::vector<Word>(ranks_)};
    for (Index epoch = 0; epoch < kEpochs; ++epoch) {
      serial.at_job_boundary = serial.cells;
      std::vector<std::vector<Write>> far(ranks_);
      for (Index step = 0; step < steps_; ++step) play(serial, epoch * steps_ + step, far);
      for (const auto& writes : far) land(writes, serial.cells);
    }
    Word sum = 0;
    for (int rank = 0; rank < ranks_; ++rank) {
      const Index first = first_row(rank, kEpochs) * kColumns;
      const Index end = first_row(rank + 1, kEpochs) * kColumns;
      sum += stirred(serial.seen[rank], std::span(serial.cells).subspan(first, end - first));
    }
    return std::to_string(sum);
  }

 private:
  using Word = std::int64_t;
  static constexpr Index kEpochs = 3;
  static constexpr Index kRowsEach = 6;
  static constexpr Index kColumns = 5;
  static constexpr Word kModulus = 1'000'000'007;

  enum class Kind : std::uint8_t { kPut, kAdd, kMax };
  struct Write {
    Kind kind;
    Point<2> cell;
    Word value;
  };
  // What one worker does in one step.
  struct Turn {
    std::vector<Point<2>> reads;
    bool gathers = false;
    Point<2> viewed;  // becomes all that the worker has seen
    bool updates = false;
    std::vector<Write> writes;
    bool writes_together = false;  // the adds, in one call
    bool splits = false;
  };
  struct Serial {
    std::vector<Word> cells;
    std::vector<Word> at_job_boundary;
    std::vector<Word> seen;
  };

  std::function<Index(Index)> random_for(int rank, Index number, int use = 0) const {
    std::mt19937_64 random(((seed_ * 131 + rank) * 100'003 + number) * 2 + use);
    return [random](Index count) mutable { return static_cast<Index>(random() % count); };
  }
  static Word stirred(Word seen, std::span<const Word> values) {
    for (const Word value : values) seen = (seen * 31 + value + 1) % kModulus;
    return seen;
  }
  static Index place(const Point<2>& cell) { return cell[0] * kColumns + cell[1]; }
  Index rows() const { return kRowsEach * ranks_; }
  Index first_row(int rank, Index epoch) const {
    return rank * kRowsEach + (moves_cuts_ && rank % ranks_ != 0 ? (rank + epoch) % 3 : 0);
  }
  Layout<2> layout(Index epoch) const {
    Layout<2> layout{{{0, 0}, {rows(), kColumns}}};
    for (int rank = 1; rank < ranks_; ++rank) layout.cuts[0].push_back(first_row(rank, epoch));
    return layout;
  }
  bool is_in_pod(int rank, Index row, Index epoch) const {
    const int first = rank / pod_size_ * pod_size_;
    return first_row(first, epoch) <= row && row < first_row(first + pod_size_, epoch);
  }

  Turn draw_turn(int rank, Index number) const {
    const auto pick = [&](auto& draw) -> Point<2> {
      return draw(4) > 0 ? hot_[draw(std::ssize(hot_))] : Point<2>{draw(rows()), draw(kColumns)};
    };
    auto habit = random_for(rank, (number + rank) / phase_steps_, 1);
    auto draw = random_for(rank, number);
    Turn turn;
    for (Index count = habit(6); count > 0; --count) turn.reads.push_back(pick(habit));
    if (draw(oddity_gap_) == 0) turn.reads.push_back(pick(draw));
    turn.gathers = draw(2) == 0;

    const Index top = first_row(rank, number / steps_);
    const Index end = first_row(rank + 1, number / steps_);
    turn.viewed = pick(draw);
    if (turn.viewed[0] < top || turn.viewed[0] >= end) turn.viewed[0] = top + draw(end - top);
    turn.updates = draw(2) == 0;

    turn.writes_together = draw(3) == 0;
    const Index count = draw(oddity_gap_ * ranks_) == 0 ? 60 : draw(3);
    while (std::ssize(turn.writes) < count) {
      const Kind kind = turn.writes_together ? Kind::kAdd : static_cast<Kind>(draw(3));
      const Point<2> cell = draw(oddity_gap_) == 0 ? pick(draw) : hot_[draw(2)];
      turn.writes.push_back({kind, cell, draw(kModulus)});
    }
    turn.splits = draw(oddity_gap_ * ranks_) == 0;
    return turn;
  }

  // The cells above and below the tile, in the column of the view.
  std::vector<Point<2>> halo_cells(Index top, Index end, const Turn& turn) const {
    std::vector<Point<2>> cells;
    for (const Index row : {top - 1, end}) {
      if (has_halo_ && row >= 0 && row < rows()) cells.emplace_back(row, turn.viewed[1]);
    }
    return cells;
  }

  void play(const Step& step, Array<Word, 2> cells, State<Word> seen, const Turn& turn) const {
    std::vector<Word> values;
    if (turn.gathers) values = step.gather(cells, turn.reads);
    for (std::size_t at = values.size(); at < turn.reads.size(); ++at)
      values.push_back(step.get(cells, turn.reads[at]));
    const Box<2> tile = step.tile(cells);
    for (const Point<2>& cell : halo_cells(tile.begin[0], tile.end[0], turn))
      values.push_back(step.read(cells)[cell]);
    const Word now = stirred(step.get(seen), values);
    step.set(seen, now);

    const Box<2> box{turn.viewed, {turn.viewed[0] + 1, turn.viewed[1] + 1}};
    (turn.updates ? step.update(cells, box) : step.write(cells, box))[turn.viewed] = now;

    std::vector<Point<2>> points;
    values.clear();
    for (const auto& [kind, cell, value] : turn.writes) {
      if (turn.writes_together) {
        points.push_back(cell);
        values.push_back(value);
      } else if (kind == Kind::kPut) {
        step.put(cells, cell, value);
      } else {
        kind == Kind::kAdd ? step.add(cells, cell, value) : step.max(cells, cell, value);
      }
    }
    if (!points.empty()) step.add(cells, std::span(points), values);
    if (turn.splits) step.arrive();
  }

  void play(Serial& serial, Index number, std::vector<std::vector<Write>>& far) const {
    const Index epoch = number / steps_;
    const std::vector<Word> before = serial.cells;
    std::vector<Write> near;
    for (int rank = 0; rank < ranks_; ++rank) {
      Turn turn = draw_turn(rank, number);
      std::ranges::copy(halo_cells(first_row(rank, epoch), first_row(rank + 1, epoch), turn),
                        std::back_inserter(turn.reads));
      for (const Point<2>& cell : turn.reads) {
        const auto& shown = is_in_pod(rank, cell[0], epoch) ? before : serial.at_job_boundary;
        serial.seen[rank] = stirred(serial.seen[rank], {&shown[place(cell)], 1});
      }
      serial.cells[place(turn.viewed)] = serial.seen[rank];
      for (const Write& write : turn.writes)
        (is_in_pod(rank, write.cell[0], epoch) ? near : far[rank]).push_back(write);
    }
    land(near, serial.cells);
  }

  static void land(const std::vector<Write>& writes, std::vector<Word>& cells) {
    for (const auto& [kind, cell, value] : writes) {
      Word& held = cells[place(cell)];
      held = kind == Kind::kPut ? value : kind == Kind::kAdd ? held + value : std::max(held, value);
    }
  }

  std::uint64_t seed_;
  int pod_size_;
  int ranks_;
  Index steps_;  // in an epoch
  bool has_halo_ = false;
  bool moves_cuts_ = false;
  Index phase_steps_ = 1;  // in which a worker reads the same cells
  Index oddity_gap_ = 1;   // about the steps between whatever is rare
  std::array<Point<2>, 5> hot_;
};

}  // namespace polder::testing
