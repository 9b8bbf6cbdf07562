// A stencil that uses every rule, and whose lines ripple.py works out on one undivided grid.
//
// Only a band of the grid lives, and it wanders, while each process changes its speed every second.
// So the cuts keep moving. The history has this worker's box at the end of each epoch.
// From seed 1000 on, a chain of nodes lies along the diagonal. From 2000 on, the grid wraps
// instead. From 3000 on, each worker also reads, adds to and fetches cells after each advance.
#include <atomic>
#include <cmath>
#include <polder/stencil.hpp>

#include "nest.hpp"

namespace promises {
namespace {

template <std::size_t N>
class Ripple {
 public:
  explicit Ripple(const Options& options)
      : options_(options), history_(options.folder, job_.rank()) {}

  void run() {
    // Beside such an array, no boundary publishes the field, however small it is.
    if (options_.seed >= 3000 && options_.seed / 2 % 2 == 0)
      job_.array<Word>("unused", polder::Layout<N>{{all(0), all(1)}},
                       {.access = polder::Access::kOpenOnDemand});
    for (auto& epoch : job_.supersteps(options_.epochs)) {
      epoch_ = epoch.number();
      if (epoch_ % 3 == 1) {
        for (auto& step : job_.once()) grid_.keep(step);
      }
      grid_.advance(options_.steps, rules());
      for (auto& step : job_.supersteps(options_.seed >= 3000 ? 1 : 0)) couple(step);
      for (auto& step : job_.once()) report(step);
    }
  }

 private:
  using Slice = polder::Slice<N>;

  polder::Rules<N> rules() {
    return {
        .kernel = [this](const Slice& slice) { step(slice); },
        .rests = [this](const Slice& slice) { return rests(slice); },
        .prepare = [this](const polder::Box<N>&, Index, Index) { return std::vector{source()}; },
        .watches = [](Index step) { return step % 7 == 3; },
        .watch = [this](const Slice& slice) { seen_ += total(slice, slice.read(field_)); },
        .settle =
            [this](const Step& at) { at.set(watched_, at.get(watched_) + seen_.exchange(0)); }};
  }

  void step(const Slice& slice) const {
    const auto now = slice.read(field_);
    const Index row = now.row_stride() * reach_;
    const Index corner = (N == 3 ? now.plane_stride() * reach_ : 0) + row + reach_;
    slice.for_each_cell([&](auto... at) {
      const polder::Point<N> point{at...};
      const Word* cell = &now(at...);
      Word value = cell[0] + 3 * cell[corner] + 5 * cell[-corner] + 7 * cell[row - reach_] +
                   9 * cell[1] + 11 * cell[-row];
      value = (value ^ value >> 13) * slice.read(weight_)(at...);
      if (source().contains(point)) value += slice.step() + 1;
      if ((point[0] + size_ - band()) % size_ >= size_ / 2) value = 0;
      slice.write(field_)(at...) = value;
      if (slice.owned().contains(point)) slice.update(record_)(at...) += value;
    });
    if (chain_) slice.set(*chain_, [&](const auto& node) { return step_node(slice, node); });
    const Word slowness = 1 + mix(getpid(), static_cast<Word>(unix_seconds())) % 4;
    std::this_thread::sleep_for(cell_time() * slice.box().size() * slowness);
  }

  Word step_node(const Slice& slice, const polder::Node<Word, N>& node) const {
    Word& cell = std::apply(slice.write(field_), node.cell().at);
    if (node.number() > 0) cell += node.heard(node.number() - 1);
    return 3 * node.value() + cell;
  }

  std::optional<polder::CellNetwork<Word>> declare_chain() {
    constexpr std::size_t kNodes = 5;
    if (options_.seed / 1000 != 1) return std::nullopt;
    std::vector<polder::Point<N>> cells;
    std::vector<polder::CellLink> links;
    for (std::size_t node = 0; node < kNodes; ++node) {
      cells.push_back(all(static_cast<Index>(size_ / kNodes * node)));
      if (node > 0) links.push_back({node - 1, node});
    }
    return grid_.template network<Word>("chain", cells, links);
  }

  bool rests(const Slice& slice) const {
    Word any = 0;
    slice.for_each_cell([&](auto... at) { any |= slice.read(field_)(at...); });
    return any == 0;
  }

  std::vector<polder::Point<N>> points(Index purpose) const {
    std::vector<polder::Point<N>> drawn(12);
    Word next = (epoch_ * job_.ranks() + job_.rank()) * 3 + purpose;
    for (polder::Point<N>& point : drawn) {
      for (Index& index : point.at) index = static_cast<Index>((next = mix(next, 1)) % size_);
    }
    return drawn;
  }

  void couple(const Step& step) {
    for (auto& inner : job_.pod().supersteps(epoch_ % 2)) inner.wait();
    step.add(field_, points(0), step.gather(field_, points(1)));
    step.fetch(fetched_, field_, points(2));
    step.wait();
    for (const Word value : step.get(fetched_)) step.set(watched_, step.get(watched_) + value);
  }

  void report(const Step& step) {
    if (epoch_ % 6 == 2) grid_.revert(step);
    const Slice own = grid_.own(step);
    std::vector<Word> box;
    for (std::size_t at = 0; at < N; ++at) box.push_back(own.box().extent(at));
    history_.record(epoch_, box);
    const Word cells = total(own, own.read(field_));
    step.sum(sum_, mix(1, 1) * cells + 3 * total(own, own.update(record_)) + step.get(watched_));
    step.wait();
    if (job_.rank() == 0) step.print(std::to_string(step.get(sum_)));
  }

  Word total(const Slice& slice, const auto& view) const {
    Word sum = 0;
    slice.for_each_cell([&](auto... at) { sum += view(at...) * odd_number(at...); });
    return sum;
  }

  Word odd_number(auto... at) const {
    Index number = 0;
    ((number = number * size_ + at), ...);
    return static_cast<Word>(2 * number + 1);
  }

  static polder::Point<N> all(Index index) {
    polder::Point<N> point;
    point.at.fill(index);
    return point;
  }

  Index band() const { return epoch_ * (size_ / 11) % size_; }

  polder::Box<N> source() const {
    const Index at = (band() + size_ / 4) % size_;
    return {all(at), all(at + 1)};
  }

  // An undivided step of all cells takes about the pace.
  std::chrono::duration<double, std::nano> cell_time() const {
    return options_.pace / std::pow(static_cast<double>(size_), N);
  }

  polder::StencilOptions plan() const {
    polder::StencilOptions plan{.threads = options_.seed % 5 != 0};
    if (options_.seed / 6 % 3 != 0) plan.cell_time = cell_time();
    if (options_.seed / 6 % 3 == 2) plan.exchange_every = 1 + options_.seed % 19;
    plan.periodic = {options_.seed >= 2000};
    return plan;
  }

  polder::Job job_;
  Options options_;
  History history_;
  Index size_ = options_.width;
  Index reach_ = 1 + options_.seed / 2 % 3;
  Index epoch_ = 0;
  std::atomic<Word> seen_ = 0;
  polder::Stencil<N> grid_{job_, "grid", all(size_), reach_, plan()};
  polder::Field<Word, N> field_ = grid_.template field<Word>();
  polder::Record<Word> record_ = grid_.template record<Word>();
  polder::Constant<Word> weight_ = grid_.template constant<Word>([this](auto& box, auto& view) {
    polder::Point<N> point = box.begin;
    for (Index left = box.size(); left > 0; --left) {
      std::apply([&](auto... at) { view(at...) = odd_number(at...); }, point.at);
      for (std::size_t at = N; at-- > 0 && ++point[at] == box.end[at];) point[at] = box.begin[at];
    }
  });
  std::optional<polder::CellNetwork<Word>> chain_ = declare_chain();
  polder::State<Word> watched_ = job_.state<Word>("watched");
  polder::List<Word> fetched_ = job_.list<Word>("fetched");
  polder::State<Word> sum_ = job_.state<Word>("sum");
};

}  // namespace
}  // namespace promises

int main(int count, char** words) {
  const bool flat = count > 1 && std::stoul(words[1]) % 2 == 0;
  return (flat ? promises::run<promises::Ripple<2>> : promises::run<promises::Ripple<3>>)(count,
                                                                                          words);
}
