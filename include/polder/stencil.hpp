// Stencils: a kernel says how a box of cells follows from the step before, and the result has the
// bits of one undivided run. Who holds which cells, and when they are exchanged, is planned here.
#pragma once

#include "polder/job.hpp"
#include "polder/stencil_network.hpp"

namespace polder {

// Takes a new value at every step. It starts as zeros, and is zero beyond the grid.
// With its number of dimensions, it is also an Array. A kernel needs only the Field<T>.
template <Plain T, std::size_t N = 0>
struct Field : Field<T>, Array<T, N> {
  using Field<T>::id;
};
template <Plain T>
struct Field<T, 0> {
  std::size_t id = 0;
};

// Never changes, so it is loaded where it is needed, and is neither sent nor saved.
template <Plain T>
struct Constant {
  std::size_t id = 0;
};

// What the kernel notes about a cell, such as its greatest value so far. It starts as zeros, is
// changed in place, and no other cell may depend on it.
template <Plain T, std::size_t N = 0>
struct Record : Record<T>, Array<T, N> {
  using Record<T>::id;
};
template <Plain T>
struct Record<T, 0> {
  std::size_t id = 0;
};

// A field's cells by global index, unchecked. A row is contiguous, and a vector load may run up to
// 64 bytes past the cells that may be read.
template <class T, std::size_t N>
class FieldView {
 public:
  FieldView(std::byte* cells, const core::Addressing& addressing)
      : cells_(reinterpret_cast<T*>(cells)), addressing_(addressing) {}

  template <std::integral... I>
  T& operator()(I... indices) const {
    return cells_[addressing_.offset(core::widen(Point<N>(indices...)))];
  }

  // In elements, and the same for all of a stencil's fields.
  Index row_stride() const { return addressing_.row_stride; }
  Index plane_stride() const { return addressing_.plane_stride; }

 private:
  T* cells_;
  core::Addressing addressing_;
};

// A box of cells, as a callback gets it.
template <std::size_t N>
class Slice {
 public:
  explicit Slice(const core::RawSlice& raw) : raw_(raw) {}

  Box<N> box() const { return core::narrow<N>(raw_.box); }
  Index step() const { return raw_.step; }  // from 0 in each advance()

  // A kernel's boxes move back by so many cells at each step, so the rest of them is in the cache.
  Index skew() const { return raw_.skew; }

  // Some cells, near the corners of a machine's region, are stepped by a neighbour too. This part
  // of the box is where each cell and step comes up once in the whole job, so count and record only
  // here.
  Box<N> owned() const { return core::narrow<N>(raw_.owned); }

  // A kernel may read within the stencil's reach of the box, and must write all of the box.
  template <class T>
  FieldView<const T, N> read(Field<T> field) const {
    return {raw_.now[field.id], raw_.addressing};
  }
  template <class T>
  FieldView<const T, N> read(Constant<T> constant) const {
    return {raw_.now[constant.id], raw_.addressing};
  }
  template <class T>
  FieldView<T, N> write(Field<T> field) const {
    return {raw_.to_change(field.id), raw_.addressing};
  }
  template <class T>
  FieldView<T, N> update(Record<T> record) const {  // within owned()
    return {raw_.to_change(record.id), raw_.addressing};
  }

  // Sets each cell of the box to `formula(y, x)` or `formula(z, y, x)`, in loops that a compiler
  // turns into whole vectors. In a kernel, some cells come up twice. In a slice of own(), each
  // comes up once. All of it is compiled into the caller, with the caller's instruction set.
  template <class T, class Formula>
  [[gnu::always_inline]] void set(Field<T> field, Formula formula) const {
    const FieldView<T, N> cells = write(field);
    const Box<3> box = raw_.box;
    const Index x = box.begin[2];
    const bool in_place = raw_.now[field.id] == raw_.next[field.id];
    for (Index z = box.begin[0]; z < box.end[0] && !box.empty(); ++z) {
      for (Index y = box.begin[1]; y < box.end[1]; ++y) {
        if constexpr (N == 2) {
          core::fill_row(&cells(y, x), x, box.extent(2), in_place, formula, y);
        } else {
          core::fill_row(&cells(z, y, x), x, box.extent(2), in_place, formula, z, y);
        }
      }
    }
  }

  // Calls `visit(y, x)` or `visit(z, y, x)` for each cell of the box.
  template <class Visit>
  void for_each_cell(Visit visit) const {
    const Box<3> box = raw_.box;
    for (Index z = box.begin[0]; z < box.end[0]; ++z) {
      for (Index y = box.begin[1]; y < box.end[1]; ++y) {
        for (Index x = box.begin[2]; x < box.end[2]; ++x) {
          if constexpr (N == 2) {
            visit(y, x);
          } else {
            visit(z, y, x);
          }
        }
      }
    }
  }

  // A node's value. In a kernel it is the old one, and its cell may be anywhere within the reach.
  template <class T>
  T read(CellNetwork<T> network, std::size_t node) const {
    return Node<T, N>(raw_, {network.id, node}).value();
  }

  // Calls `visit(node)` for each of the network's nodes in the box, by cell and then by number.
  template <class T, class Visit>
  void for_each_node(CellNetwork<T> network, Visit visit) const {
    if (raw_.networks == nullptr) return;
    for (const std::size_t number : raw_.networks->nodes_in(network.id, raw_.box)) {
      visit(Node<T, N>(raw_, {network.id, number}));
    }
  }

  // Sets each of those nodes to `formula(node)`, which may also change the node's cell. A node that
  // a kernel does not set keeps its value.
  template <class T, class Formula>
  void set(CellNetwork<T> network, Formula formula) const {
    for_each_node(network, [&](const Node<T, N>& node) {
      T value = formula(node);
      raw_.networks->set(raw_, {network.id, node.number()}, core::without_padding(value));
    });
  }

  // In a slice of own(). Calls `visit(link, age, value)` for the values that are yet to be heard,
  // each of which comes up once in the whole job. It may change them. The last step's have age 0.
  template <class T, class Visit>
  void for_each_in_transit(CellNetwork<T> network, Visit visit) const {
    if (raw_.networks == nullptr) return;
    for (const auto& [link, age, bytes] : raw_.networks->in_transit(raw_, network.id)) {
      T value = core::value_in<T>(bytes);
      visit(link, age, value);
      std::ranges::copy(core::without_padding(value), bytes.begin());
    }
  }

 private:
  core::RawSlice raw_;
};

// What advance() calls. All but the kernel are optional. Those that take a Slice are called from
// several threads at once, in any order that the cells' dependencies allow.
template <std::size_t N>
struct Rules {
  std::function<void(const Slice<N>&)> kernel;

  // Whether all cells of the box are at rest, judged by those cells alone. A cell that has only
  // such cells in reach must keep its values, unless it is stirred. It is then stepped once, and
  // further steps, which may be left out, must change none of its records.
  std::function<bool(const Slice<N>&)> rests;

  // Comes before this worker takes the steps [first, end) anywhere in `cells`. Returns the boxes
  // that those steps stir: where cells may change although all around them rests.
  std::function<std::vector<Box<N>>(const Box<N>& cells, Index first, Index end)> prepare;

  // After each step that it `watches`, `watch` may read the new values of every cell once, also of
  // those that rest.
  std::function<bool(Index step)> watches;
  std::function<void(const Slice<N>&)> watch;

  // Ends each superstep in which this worker was prepared. A save may follow, so this is where to
  // move what the other callbacks have counted into private state.
  std::function<void(const Step&)> settle;

  // In place of `settle`, it moves only what was counted in the steps before `end`. A machine that
  // waits may then run on into the next superstep, so `prepare` comes up to a superstep early, and
  // what it has loaded is needed until those steps are settled. It comes again for the same steps
  // if the worker's box leaves those cells.
  std::function<void(const Step&, Index end)> settle_before;

  // In this advance the kernel may read so far, if that is more than the stencil's reach. At most
  // 32. Beyond the grid, it may still read only as far as the stencil's.
  Index reach = 0;

  // After each `period` steps, and after the last, all workers meet in a superstep of the job.
  // `survey` starts its collectives. `review` reads their results, may set states and call keep(),
  // and says alike on all workers whether the advance goes on. Both may read the cells of own()
  // until they return. Machines run ahead meanwhile, so the next period may be prepared, and partly
  // stepped, before the review. If the advance ends there, those steps are undone: see `undo`.
  Index period = 0;
  std::function<void(const Step&, Index end)> survey;
  std::function<bool(const Step&, Index end)> review;

  // A cell keeps its values if all cells within this many rest, although the kernel reads further.
  Index rest_reach = 0;

  // What rested in the last advance still does, and need not be stepped once more for its records.
  // It saves a pass over all resting cells (journal/stencil-task-graph.md). It is off because a
  // program may change its kernel. Turn it on where one advance goes on with the rules of the last.
  bool rest_lasts = false;

  // A guess of how dear a moving cell of this small block is, from 0 to 64, where an ordinary one
  // is
  // 1. Only the cuts follow from it, and an advance that has it begins by fitting them. The
  // kernel's CPU time then corrects it. It is asked of a sample of blocks while no kernel runs.
  // Their cells may be some steps ahead of the slice's.
  std::function<double(const Slice<N>&)> cost;

  // With `settle_before`. This worker's steps from `first` on have been undone, so what was counted
  // in them must be dropped. If the advance goes on, they are prepared again. Without it, no
  // machine runs ahead where the grid may be cut anew.
  std::function<void(Index first)> undo;

  // The first reviews come after these steps, and the periods count from the last of them. They
  // ascend, and are at most 64.
  std::vector<Index> reviews_at;

  // This worker has taken the steps before `first`. It comes between the exchanges of a superstep,
  // which may be long, and is for show_progress(). Kernels may run meanwhile.
  std::function<void(Index first)> passes;

  // With a `reach`, a promise for the whole advance: a cell's next value follows from fields beyond
  // the stencil's own reach only if it is within that `reach` of a cell for which this is true. It
  // is asked whether a small block has any such cell, and may read only its constants.
  std::function<bool(const Slice<N>&)> reads_far;
};

// A grid of two or three dimensions. Every worker declares it and its fields alike, outside all
// loops, and makes the same calls.
template <std::size_t N>
class Stencil {
 public:
  static_assert(N == 2 || N == 3, "a stencil has two or three dimensions");

  // A cell's next value depends on cells at most `reach` away in each dimension.
  Stencil(Job& job, std::string_view name, const Point<N>& extents, Index reach,
          const StencilOptions& options = {})
      : worker_(&job.untyped()),
        core_(core::Stencil::declare(*worker_, name, N, core::widen(Box<N>{{}, extents}), reach,
                                     options)) {}

  // By its name, a later program can inherit it.
  template <Plain T>
  Field<T, N> field(std::string name = {}) {
    return declare<Field<T, N>, T>(core::FieldKind::kStepped, std::move(name));
  }
  template <Plain T>
  Record<T, N> record(std::string name = {}) {
    return declare<Record<T, N>, T>(core::FieldKind::kRecord, std::move(name));
  }

  // `load` sets the cells of a box in the grid, always to the same values. It is called from the
  // program's own thread and in a superstep, whenever this worker comes to need more cells. It may
  // read the job's arrays and states. A save knows nothing of a constant with a name, so a program
  // may gain or lose one and still resume.
  template <class T>
  using Load = std::function<void(const Box<N>&, const FieldView<T, N>&)>;
  template <Plain T>
  Constant<T> constant(std::string name, Load<T> load, const Value<T>& outside = {}) {
    const core::Bytes bytes = core::bytes_of(outside);
    const auto raw_load = [load = std::move(load)](const core::RawSlice& raw) {
      load(core::narrow<N>(raw.box), {raw.next[0], raw.addressing});
    };
    return {core_->add_field(
        {core::FieldKind::kConstant, {bytes.begin(), bytes.end()}, raw_load, std::move(name)})};
  }
  template <Plain T>
  Constant<T> constant(Load<T> load, const Value<T>& outside = {}) {
    return constant<T>({}, std::move(load), outside);
  }

  // A node on each of the `cells`, numbered in that order. Their cells are always stirred.
  template <Plain T>
  CellNetwork<T> network(std::string name, const std::vector<Point<N>>& cells,
                         std::vector<CellLink> links = {}) {
    core::NetworkSpec spec{std::move(name), sizeof(T), {}, std::move(links)};
    for (const Point<N>& cell : cells) spec.cells.push_back(core::widen(cell));
    return {core_->add_network(std::move(spec))};
  }

  // As Job::inherit, for a field or a record, and its part of the kept copy. The cells come from
  // the predecessor's stencil of this name and these extents: from the field or record of the same
  // name, or else `saved_as`. One that had no name goes by its place among them, from "0".
  template <class Handle>
  Handle inherit(Handle handle, std::string_view saved_as = {}) {
    core_->inherit(handle.id, saved_as);
    return handle;
  }

  // Nothing, unless the predecessor was saved within an advance of that stencil.
  std::optional<Advanced> advance_of(const Job::Predecessor& old) const {
    return core_->advance_of(old);
  }

  // The cells that this worker holds now, to set or to read in place. The workers' boxes tile the
  // grid, and many are empty. They move with the machines' speeds, so let no result depend on them.
  // The rules of a view apply: no inner loop may follow in this superstep.
  Slice<N> own(const Step& step) const { return Slice<N>(core_->own(step.step_id())); }

  // The same cells in parts, which all of this worker's threads visit at once.
  void own(const Step& step, const std::function<void(const Slice<N>&)>& visit) const {
    core_->own_in_parts(step.step_id(), untyped(visit));
  }

  // Takes so many steps, in supersteps of the job. Call it where a loop of the job
  // could stand. Returns the steps that it took, which are fewer only if a review has ended it.
  Index advance(Index steps, const Rules<N>& rules,
                Group::Site site = Group::Site::current()) const {
    return core_->advance(steps, untyped(rules), {site.file_name(), site.line()});
  }
  void advance(Index steps, std::function<void(const Slice<N>&)> kernel,
               Group::Site site = Group::Site::current()) const {
    advance(steps, Rules<N>{std::move(kernel)}, site);
  }

  // Keeps one copy of all fields and records, and goes back to it, as when a time step has proved
  // too long. All workers call them between the same two advances. The rules of a view apply.
  void keep(const Step& step) const { core_->keep(step.step_id()); }
  void revert(const Step& step) const { core_->revert(step.step_id()); }

  // How many threads step this worker's cells. It may use as many between advances.
  int threads() const { return core_->threads(); }

 private:
  template <class Handle, class T>
  Handle declare(core::FieldKind kind, std::string name) {
    const std::size_t id =
        core_->add_field({kind, std::vector<std::byte>(sizeof(T)), {}, std::move(name)});
    return {{id}, {core_->declare_as_array(id, core::declared_element<T>())}};
  }

  template <class Result>
  static std::function<Result(const core::RawSlice&)> untyped(
      const std::function<Result(const Slice<N>&)>& call) {
    if (!call) return {};
    return [&call](const core::RawSlice& raw) { return call(Slice<N>(raw)); };
  }

  template <class Result, class... More>
  std::function<Result(core::Iteration, More...)> untyped(
      const std::function<Result(const Step&, More...)>& call) const {
    if (!call) return {};
    return [this, &call](core::Iteration at, More... more) {
      return call(Step(*worker_, at), more...);
    };
  }

  core::RawRules untyped(const Rules<N>& rules) const {
    core::RawRules raw{
        untyped(rules.kernel), untyped(rules.rests), {}, rules.watches, untyped(rules.watch)};
    raw.reach = rules.reach;
    raw.rest_reach = rules.rest_reach;
    raw.rest_lasts = rules.rest_lasts;
    raw.cost = untyped(rules.cost);
    raw.undo = rules.undo;
    raw.reviews_at = rules.reviews_at;
    raw.passes = rules.passes;
    raw.reads_far = untyped(rules.reads_far);
    if (rules.prepare) {
      raw.prepare = [&rules](const Box<3>& cells, Index first, Index end) {
        std::vector<Box<3>> stirred;
        for (const Box<N>& box : rules.prepare(core::narrow<N>(cells), first, end)) {
          stirred.push_back(core::widen(box));
        }
        return stirred;
      };
    }
    raw.settle = untyped(rules.settle);
    raw.settle_before = untyped(rules.settle_before);
    raw.period = rules.period;
    raw.survey = untyped(rules.survey);
    raw.review = untyped(rules.review);
    return raw;
  }

  core::Worker* worker_;
  std::shared_ptr<core::Stencil> core_;
};

}  // namespace polder
