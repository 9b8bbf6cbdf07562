// What a program may do in a superstep.
#pragma once

#include <optional>
#include <variant>

#include "polder/scope.hpp"
#include "polder/view.hpp"

namespace polder {

// A parameter that takes one value, or a contiguous range of them.
template <class T>
class Some {
 public:
  template <std::convertible_to<T> One>
  Some(const One& one) : one_(static_cast<T>(one)) {}
  template <std::convertible_to<std::span<const T>> Many>
  Some(const Many& many) : many_(many) {}

  std::span<const T> span() const { return one_ ? std::span<const T>(&*one_, 1) : many_; }
  core::Bytes bytes() const { return std::as_bytes(span()); }

 private:
  std::optional<T> one_;
  std::span<const T> many_;
};

// A parameter that takes a Box, or a contiguous range of points.
template <std::size_t N>
using Cells = std::variant<Box<N>, std::span<const Point<N>>>;

// One superstep. It may be used until that superstep ends, in its inner loops too.
class Step : public Scope {
 public:
  Step(core::Worker& worker, core::Iteration iteration)
      : Scope(worker, iteration.step), number_(iteration.number) {}

  Index number() const { return number_; }  // counts this loop's supersteps, from 0

  // Makes this superstep its loop's last. The body goes on, and the loop then runs out. All members
  // must call it. Unlike with `break`, saves keep nothing of this superstep, and it never runs
  // again.
  void end_loop() const { worker_->end_loop(id_); }

  // Views of the worker's own tile. They cannot be taken again on the way back into a loop, so a
  // superstep may take none before an inner loop: put such work in `for (auto& s : pod().once())`.
  //
  // The tile as of the pod's last boundary, with each halo cell as get() would return it.
  template <class T, std::size_t N>
  View<const T, N> read(Array<T, N> array) const {
    return view<const T, N>(array.id, core::ViewMode::kRead, {});
  }

  // A writable view may change only the boxes that were named in this superstep, by any number of
  // calls, or the whole tile if the call names none. The rest costs no copies and no saves.

  // Starts with the tile's values. Changes show after the boundary. Copies what changed last time.
  template <class T, std::size_t N>
  View<T, N> write(Array<T, N> array, const Some<Value<Box<N>>>& boxes) const {
    return view<T, N>(array.id, core::ViewMode::kWrite, boxes.span());
  }
  template <class T, std::size_t N>
  View<T, N> write(Array<T, N> array) const {
    return write(array, tile(array));
  }

  // As write(), with no copy. The program must set every cell of the boxes before it reads it,
  // and before the boundary: for cells that others read, halos and transfers too, before arrive().
  template <class T, std::size_t N>
  View<T, N> overwrite(Array<T, N> array, const Some<Value<Box<N>>>& boxes) const {
    return view<T, N>(array.id, core::ViewMode::kOverwrite, boxes.span());
  }
  template <class T, std::size_t N>
  View<T, N> overwrite(Array<T, N> array) const {
    return overwrite(array, tile(array));
  }

  // Changes the tile in place, so this worker's own reads see each change at once. Others see it
  // after the boundary. A closed array needs no second buffer for it. Not with write() or
  // overwrite() in one superstep.
  template <class T, std::size_t N>
  View<T, N> update(Array<T, N> array, const Some<Value<Box<N>>>& boxes) const {
    return view<T, N>(array.id, core::ViewMode::kUpdate, boxes.span());
  }
  template <class T, std::size_t N>
  View<T, N> update(Array<T, N> array) const {
    return update(array, tile(array));
  }

  // Sets this worker's tile to zeros at once, and frees its memory. The array must be closed and
  // have no halo. The rules of a view apply, and views of the array end here.
  template <class T, std::size_t N>
  void discard(Array<T, N> array) const {
    worker_->discard(id_, array.id);
  }

  // One-sided writes to an open array. Each takes effect at the next boundary of the smallest group
  // that holds this worker and the owner: after views, then inner levels before outer, then by the
  // writer's rank, then in program order. Integers wrap around, and a NaN wins a min or max.
  template <class T, std::size_t N>
  void put(Array<T, N> array, Value<Point<N>> point, const Value<T>& value) const {
    worker_->scatter(id_, array.id, core::Operation::kPut, point.at, core::bytes_of(value));
  }
  template <Number T, std::size_t N>
  void add(Array<T, N> array, Value<Point<N>> point, const Value<T>& value) const {
    worker_->scatter(id_, array.id, core::Operation::kAdd, point.at, core::bytes_of(value));
  }
  template <Number T, std::size_t N>
  void min(Array<T, N> array, Value<Point<N>> point, const Value<T>& value) const {
    worker_->scatter(id_, array.id, core::Operation::kMin, point.at, core::bytes_of(value));
  }
  template <Number T, std::size_t N>
  void max(Array<T, N> array, Value<Point<N>> point, const Value<T>& value) const {
    worker_->scatter(id_, array.id, core::Operation::kMax, point.at, core::bytes_of(value));
  }

  // The same for a box, with its values in row-major order, or for a list of points.
  template <class T, std::size_t N>
  void put(Array<T, N> array, const Value<Cells<N>>& cells, Values<T> values) const {
    apply(array.id, core::Operation::kPut, cells, std::as_bytes(values));
  }
  template <Number T, std::size_t N>
  void add(Array<T, N> array, const Value<Cells<N>>& cells, Values<T> values) const {
    apply(array.id, core::Operation::kAdd, cells, std::as_bytes(values));
  }
  template <Number T, std::size_t N>
  void min(Array<T, N> array, const Value<Cells<N>>& cells, Values<T> values) const {
    apply(array.id, core::Operation::kMin, cells, std::as_bytes(values));
  }
  template <Number T, std::size_t N>
  void max(Array<T, N> array, const Value<Cells<N>>& cells, Values<T> values) const {
    apply(array.id, core::Operation::kMax, cells, std::as_bytes(values));
  }

  // Private state changes at once.
  template <class T>
  void set(State<T> state, const Value<T>& value) const {
    worker_->set_state(id_, state.id, core::bytes_of(value), false);
  }
  template <class T>
  void set(List<T> list, Values<T> values) const {
    worker_->set_state(id_, list.id, std::as_bytes(values), false);
  }
  template <class T>
  void append(List<T> list, const Some<Value<T>>& values) const {
    worker_->set_state(id_, list.id, values.bytes(), true);
  }

  // Collectives over this superstep's group. Its boundary sets `result` on every member. Each
  // member must make the call before arrive(), at least once, if only with an empty range. Further
  // calls give further values. Sums are exact and rounded once. A NaN wins a min or max.
  template <Number T>
  void sum(State<T> result, const Some<Value<T>>& values) const {
    worker_->reduce(id_, result.id, core::Operation::kAdd, values.bytes());
  }
  template <Number T>
  void min(State<T> result, const Some<Value<T>>& values) const {
    worker_->reduce(id_, result.id, core::Operation::kMin, values.bytes());
  }
  template <Number T>
  void max(State<T> result, const Some<Value<T>>& values) const {
    worker_->reduce(id_, result.id, core::Operation::kMax, values.bytes());
  }
  template <class T>
  void all_gather(List<T> result, const Some<Value<T>>& values) const {  // in order of rank
    worker_->all_gather(id_, result.id, values.bytes());
  }
  // Only the value that rank `root` of the job gives last counts.
  template <class T>
  void broadcast(State<T> result, const Value<T>& value, int root) const {
    worker_->broadcast(id_, result.id, core::bytes_of(value), root);
  }
  template <class T>
  void broadcast(List<T> result, Values<T> values, int root) const {
    worker_->broadcast(id_, result.id, std::as_bytes(values), root);
  }

  // Element by element. Every call, on every member, gives as many values as `result` will hold.
  template <Number T>
  void sum_each(List<T> result, Values<T> values) const {
    worker_->reduce_each(id_, result.id, core::Operation::kAdd, std::as_bytes(values));
  }
  template <Number T>
  void min_each(List<T> result, Values<T> values) const {
    worker_->reduce_each(id_, result.id, core::Operation::kMin, std::as_bytes(values));
  }
  template <Number T>
  void max_each(List<T> result, Values<T> values) const {
    worker_->reduce_each(id_, result.id, core::Operation::kMax, std::as_bytes(values));
  }

  // Scans: each member gets the result for the members of lower rank. The first gets what no values
  // give: 0, or the greatest or least T. Each costs as much as an all_gather of one value.
  template <Number T>
  void sum_before(State<T> result, const Some<Value<T>>& values) const {
    worker_->reduce_before(id_, result.id, core::Operation::kAdd, values.bytes());
  }
  template <Number T>
  void min_before(State<T> result, const Some<Value<T>>& values) const {
    worker_->reduce_before(id_, result.id, core::Operation::kMin, values.bytes());
  }
  template <Number T>
  void max_before(State<T> result, const Some<Value<T>>& values) const {
    worker_->reduce_before(id_, result.id, core::Operation::kMax, values.bytes());
  }

  // The place of the least or the greatest of all members' values, or -1 if there are none. A call
  // gives one number or a contiguous range, whose places count from `first`, which is 0 or more.
  // The least place wins a tie.
  void arg_min(State<Index> result, const auto& values, Index first) const {
    find_place(result, core::Operation::kMin, values, first);
  }
  void arg_max(State<Index> result, const auto& values, Index first) const {
    find_place(result, core::Operation::kMax, values, first);
  }

  // A collective read of any array, even a closed one. The boundary sets `result` to the values
  // that this member's points have after it. The group must hold those cells. Only they travel, in
  // one more round. No arrive() may follow.
  template <class T, std::size_t N>
  void fetch(List<T> result, Array<T, N> array, Values<Point<N>> points) const {
    worker_->fetch(id_, result.id, array.id, core::indices_of(points));
  }

  // Gives an array other cuts within the same bounds, at this superstep's boundary and after its
  // writes. Values stay as they are, and halos, transfers and levels of access follow the new
  // owners. Every member gives the same layout. The group must hold all of the array and of its
  // transfers. No arrive() may follow, nor an inner loop before wait(). Costs the cells that change
  // owners and are not zero, and a second tile for the moment.
  template <class T, std::size_t N>
  void relayout(Array<T, N> array, const Value<Layout<N>>& layout) const {
    relayout(array, [&](int) { return layout; });
  }
  // For a pod array: the function is called for each pod of the group, before this call returns.
  template <class T, std::size_t N>
  void relayout(Array<T, N> array, const std::invocable<int> auto& layout) const {
    worker_->relayout(id_, array.id, [&](int pod) { return core::widen(Layout<N>(layout(pod))); });
  }

  // Delivered at the next boundary of the smallest group that holds both workers.
  template <class T>
  void send(Mailbox<T> mailbox, int rank, const Some<Value<T>>& values) const {
    worker_->send(id_, mailbox.id, rank, values.bytes());
  }

  // Splits this superstep's boundary. Others get this worker's values as they are at arrive(), plus
  // the boundary's writes, which the worker itself applies at wait(). In between it may run inner
  // loops, a write at this level belongs to the next superstep, and a get at this level is an
  // error. Each of the two is also a boundary of all inner levels, and does nothing the second
  // time.
  //
  // This superstep's views stay good until wait(): write the edges, arrive, write the rest.
  // After wait(), the superstep may read results and run inner loops, but take no writable view.
  void arrive() const { worker_->arrive(id_); }
  void wait() const { worker_->wait(id_); }  // without arrive(), the whole boundary at once

  // As arrive(), but this level's transfers copy only those of this worker's cells of `array` that
  // are in `boxes`. The rest of their targets stay as they are.
  template <class T, std::size_t N>
  void arrive_with(Array<T, N> array, const Some<Value<Box<N>>>& boxes) const {
    worker_->arrive_with(id_, array.id, widen_all(boxes.span()));
  }

 private:
  friend class Loop;

  template <std::size_t N>
  static std::vector<Box<3>> widen_all(std::span<const Box<N>> boxes) {
    std::vector<Box<3>> wide;
    wide.reserve(boxes.size());
    for (const Box<N>& box : boxes) wide.push_back(core::widen(box));
    return wide;
  }

  template <class T, std::size_t N>
  View<T, N> view(core::ArrayId array, core::ViewMode mode, std::span<const Box<N>> boxes) const {
    if (boxes.size() == 1) {  // as in most steps, which should not need the heap
      const Box<3> wide = core::widen(boxes.front());
      return {*worker_, array, worker_->view(id_, array, mode, {&wide, 1})};
    }
    return {*worker_, array, worker_->view(id_, array, mode, widen_all(boxes))};
  }

  template <std::size_t N>
  void apply(core::ArrayId array, core::Operation operation, const Cells<N>& cells,
             core::Bytes values) const {
    if (const auto* box = std::get_if<Box<N>>(&cells)) {
      worker_->write_box(id_, array, operation, core::widen(*box), values);
    } else {
      worker_->scatter(id_, array, operation, core::indices_of(std::get<1>(cells)), values);
    }
  }

  template <Number T>
  void find_place(State<Index> result, core::Operation operation, T value, Index first) const {
    find_place(result, operation, std::span(&value, 1), first);
  }
  template <std::ranges::contiguous_range Range, Number T = std::ranges::range_value_t<Range>>
  void find_place(State<Index> result, core::Operation operation, const Range& values,
                  Index first) const {
    worker_->find_place(id_, result.id, operation, core::element_of<T>().type,
                        std::as_bytes(std::span(values)), first);
  }

  Index number_;
};

}  // namespace polder
