#include "program/array_player.hpp"

namespace polder::sim {
namespace {

using core::Operation;
using core::ViewMode;

template <class T, std::size_t N>
class TypedPlayer : public ArrayPlayer {
 public:
  TypedPlayer(Job& job, std::string name, const ArrayPlan& plan) : per_pod_(plan.per_pod) {
    const auto layout = [&](int pod) { return narrow(plan.layouts[pod]); };
    array_ = per_pod_ ? job.pod_array<T, N>(std::move(name), layout, plan.options)
                      : job.array<T>(std::move(name), layout(0), plan.options);
  }

  void transfer_to(Job& job, const ArrayPlayer& target, const TransferPlan& plan) const override {
    job.transfer(index(plan.level), part(plan.from),
                 dynamic_cast<const TypedPlayer&>(target).part(plan.to));
  }

  void declare_lists(Job& job, const ArrayPlan& plan) override {
    fetched_ = job.list<T>("fetched");
    if (!plan.ghosts.empty())
      ghosts_ = job.ghosts("ghosts", array_, narrow(plan.ghosts[job.rank()]));
  }

  void fetch(const Step& step, const Cells& cells) const override {
    step.fetch(fetched_, array_, narrow(cells.points));
  }

  std::vector<Bits> read_list(const Scope& scope, bool of_ghosts) const override {
    return all_bits(scope.get(of_ghosts ? ghosts_ : fetched_));
  }

  std::vector<Bits> get(const Scope& scope, const Cells& cells) const override {
    if (cells.box) return all_bits(scope.get_box(array_, core::narrow<N>(*cells.box)));
    if (cells.points.size() == 1) return {to_bits(scope.get(array_, narrow(cells.points[0])))};
    return all_bits(scope.gather(array_, narrow(cells.points)));
  }

  std::vector<Bits> look(const Step& step, const Cells& cells) const override {
    return through(step.read(array_), cells);
  }

  std::vector<Bits> paint(const Step& step, const op::Paint& paint) const override {
    const Box<N> box = core::narrow<N>(*paint.cells.box);
    const View<T, N> view = paint.mode == ViewMode::kWrite    ? step.write(array_, box)
                            : paint.mode == ViewMode::kUpdate ? step.update(array_, box)
                                                              : step.overwrite(array_, box);
    std::vector<Bits> before;
    if (paint.mode != ViewMode::kOverwrite) before = through(view, paint.cells);
    std::ranges::copy(through(view, paint.beside), std::back_inserter(before));
    for (std::size_t i = 0; i < paint.values.size(); ++i) {
      view[narrow(paint.cells.points[i])] = from_bits<T>(paint.values[i]);
    }
    return before;
  }

  void write(const Step& step, const op::Write& write) const override {
    std::vector<T> values;
    for (const Bits bits : write.values) values.push_back(from_bits<T>(bits));
    const std::vector<Point<N>> points = narrow(write.cells.points);
    if (write.cells.box) {
      apply(step, write.operation, core::narrow<N>(*write.cells.box), values);
    } else if (points.size() == 1) {
      apply(step, write.operation, points[0], values[0]);
    } else {
      apply(step, write.operation, std::span(points), values);
    }
  }

  void relayout(const Step& step, const op::Relayout& relayout,
                const std::function<void()>& on_call) const override {
    step.relayout(array_, [&](int pod) {
      on_call();
      return narrow(relayout.layouts[pod]);
    });
  }

  zarr::Output output(Job& job, const std::string& store) const override {
    std::vector<std::string> dimensions{"time", "z", "y", "x"};
    dimensions.resize(1 + N);
    return {job, array_, store, dimensions};
  }

  bool finds(const Scope& scope, const op::Locate& locate) const override {
    const int owner = scope.owner(array_, narrow(locate.point));
    return static_cast<Rank>(owner) == locate.owner &&
           scope.tile(array_, owner) == core::narrow<N>(locate.tile);
  }

 private:
  static Layout<N> narrow(const Layout<3>& wide) {
    Layout<N> layout{core::narrow<N>(wide.bounds)};
    std::copy(wide.cuts.end() - N, wide.cuts.end(), layout.cuts.begin());
    return layout;
  }

  Part<T, N> part(const Region& region) const {
    const Box<N> box = core::narrow<N>(region.box);
    return per_pod_ ? array_.part(index(region.pod), box) : array_.part(box);
  }

  void apply(const Step& step, Operation operation, const auto& where, const auto& what) const {
    if (operation == Operation::kPut) step.put(array_, where, what);
    if constexpr (Number<T>) {
      if (operation == Operation::kAdd) step.add(array_, where, what);
      if (operation == Operation::kMin) step.min(array_, where, what);
      if (operation == Operation::kMax) step.max(array_, where, what);
    }
  }

  static std::vector<Bits> through(const auto& view, const Cells& cells) {
    std::vector<Bits> seen;
    for (const Point<3>& point : cells.points) seen.push_back(to_bits(view[narrow(point)]));
    return seen;
  }

  static std::vector<Bits> all_bits(const std::vector<T>& values) {
    std::vector<Bits> bits;
    for (const T& value : values) bits.push_back(to_bits(value));
    return bits;
  }

  static Point<N> narrow(const Point<3>& wide) {
    Point<N> point;
    std::copy(wide.at.end() - N, wide.at.end(), point.at.begin());
    return point;
  }

  static std::vector<Point<N>> narrow(const std::vector<Point<3>>& wide) {
    std::vector<Point<N>> points;
    for (const Point<3>& point : wide) points.push_back(narrow(point));
    return points;
  }

  bool per_pod_;
  Array<T, N> array_;
  List<T> fetched_;
  List<T> ghosts_;
};

}  // namespace

std::unique_ptr<ArrayPlayer> ArrayPlayer::declare(Job& job, std::string name,
                                                  const ArrayPlan& plan) {
  return with_type(plan.type, [&]<class T>(T) -> std::unique_ptr<ArrayPlayer> {
    if (plan.dimensions == 1) return std::make_unique<TypedPlayer<T, 1>>(job, name, plan);
    if (plan.dimensions == 2) return std::make_unique<TypedPlayer<T, 2>>(job, name, plan);
    return std::make_unique<TypedPlayer<T, 3>>(job, name, plan);
  });
}

}  // namespace polder::sim
