// The untyped stencil beneath polder/stencil.hpp, which documents it, and beneath bindings.
#pragma once

#include <bit>
#include <cstring>
#include <memory>
#include <optional>
#include <source_location>

#include "polder/core.hpp"

namespace polder {

// Only `periodic` changes a result.
struct StencilOptions {
  // About how long the kernel takes for one cell on one core. The plan tells by it how many steps
  // between exchanges will outlast a late message.
  std::chrono::duration<double, std::nano> cell_time{1};

  // Steps between exchanges, in a job of several pods. By default the plan chooses.
  std::optional<Index> exchange_every;

  // One worker of each machine holds its cells, and the others lend it their cores as threads.
  // Without this every worker holds cells, and exchanges with the others as a machine would.
  bool threads = true;

  // The fields of an open stencil are global arrays. For that, each advance begins and ends with a
  // boundary at which all workers wait, and so do the job's other boundaries. kClosed saves those.
  Access access = Access::kOpen;

  // One value for all dimensions, or one for each. Beyond the grid, a kernel then reads the cells
  // at its other end.
  std::vector<bool> periodic{};
};

// How far an advance had come.
struct Advanced {
  Index steps = 0;
  Index taken = 0;
  bool was_ended = false;  // early, by a review, so no steps are left
};

// In a network, node `to` hears what node `from` set `delay` steps before. A delay of 0 stands for
// the least that their distance allows.
struct CellLink {
  std::size_t from = 0;
  std::size_t to = 0;
  Index delay = 0;
};

}  // namespace polder

namespace polder::core {

enum class FieldKind : std::uint8_t { kStepped, kConstant, kRecord };

// Where a cell lies in each field's memory, in elements.
struct Addressing {
  Point<3> corner;
  Index plane_stride = 0;
  Index row_stride = 0;

  Index offset(const Point<3>& point) const {
    return (point[0] - corner[0]) * plane_stride + (point[1] - corner[1]) * row_stride +
           (point[2] - corner[2]);
  }
};

// Sets cells[at] to formula(row..., x + at), a cache line at a time. The first and the last line's
// worth overlap their neighbours, which is cheaper than a remainder, and leaves all others aligned.
// Cells that are set `in_place` may be what the formula reads, so each comes up only once.
template <class T, class Formula>
[[gnu::always_inline]] inline void fill_row(T* cells, Index x, Index count, bool in_place,
                                            Formula& formula, auto... row) {
  constexpr Index kLineBytes = 64;
  constexpr Index kRun = std::max<Index>(kLineBytes / sizeof(T), 1);
  if (count < kRun || in_place) {
    for (Index at = 0; at < count; ++at) cells[at] = formula(row..., x + at);
    return;
  }
  const auto fill_run = [&](Index first) __attribute__((always_inline)) {
    std::array<T, kRun> values;  // no load can alias these
#pragma GCC unroll 1
    for (Index at = 0; at < kRun; ++at) values[at] = formula(row..., x + first + at);
    std::memcpy(cells + first, values.data(), sizeof values);
  };
  fill_run(0);
  const auto skew = static_cast<Index>(reinterpret_cast<std::uintptr_t>(cells) / sizeof(T) % kRun);
  for (Index first = kRun - skew; first + kRun < count; first += kRun) fill_run(first);
  fill_run(count - kRun);
}

class Networks;

struct RawSlice {
  enum class Purpose : std::uint8_t { kRead, kStep, kOwn };

  Box<3> box;
  Box<3> owned;
  Index step = 0;
  Addressing addressing;
  std::span<std::byte* const> now;   // by field
  std::span<std::byte* const> next;  // differs from `now` for stepped fields alone
  const std::function<void(std::size_t field)>* before_change = nullptr;  // in a slice of own()
  Purpose purpose = Purpose::kRead;
  Networks* networks = nullptr;  // null on a worker without cells
  Index steps_ahead = 0;         // of the networks' present
  Index skew = 0;                // by which a kernel's box moves back at each step, if it does

  std::byte* to_change(std::size_t field) const {
    if (before_change != nullptr) (*before_change)(field);
    return next[field];
  }
};

struct FieldSpec {
  FieldKind kind = FieldKind::kStepped;
  std::vector<std::byte> outside;  // one element: the value of cells beyond the grid
  std::function<void(const RawSlice&)> load;
  std::string name;  // may be empty
};

struct NetworkSpec {
  std::string name;
  std::size_t element_bytes = 0;
  std::vector<Point<3>> cells;  // by node
  std::vector<CellLink> links;
};

struct NodeId {
  std::size_t network = 0;
  std::size_t number = 0;
};

struct InTransit {
  std::size_t link = 0;
  Index age = 0;
  std::span<std::byte> value;
};

// A node must be in the slice's box.
class Networks {
 public:
  virtual ~Networks() = default;

  virtual Point<3> cell_of(NodeId node) const = 0;
  virtual std::vector<std::size_t> nodes_in(std::size_t network, const Box<3>& box) const = 0;
  virtual Bytes value_of(const RawSlice& slice, NodeId node) = 0;
  virtual Bytes heard(const RawSlice& slice, NodeId node, std::size_t link) = 0;
  virtual void set(const RawSlice& slice, NodeId node, Bytes value) = 0;
  virtual std::vector<InTransit> in_transit(const RawSlice& slice, std::size_t network) = 0;
};

template <class T>
T value_in(Bytes bytes) {
  std::array<std::byte, sizeof(T)> copy{};
  std::ranges::copy(bytes, copy.begin());
  return std::bit_cast<T>(copy);
}

// So that what is sent of it does not depend on the stack's past.
template <class T>
Bytes without_padding(T& value) {
#if __has_builtin(__builtin_clear_padding)
  __builtin_clear_padding(&value);
#endif
  return bytes_of(value);
}

struct RawRules {
  std::function<void(const RawSlice&)> kernel;
  std::function<bool(const RawSlice&)> rests;
  std::function<std::vector<Box<3>>(const Box<3>& cells, Index first, Index end)> prepare;
  std::function<bool(Index step)> watches;
  std::function<void(const RawSlice&)> watch;
  std::function<void(Iteration)> settle;
  bool has_checked_views = false;  // so the kernel cannot read beyond its reach
  std::function<void(Iteration, Index end)> settle_before;
  Index reach = 0;
  Index period = 0;
  std::function<void(Iteration, Index end)> survey;
  std::function<bool(Iteration, Index end)> review;
  Index rest_reach = 0;
  bool rest_lasts = false;
  std::function<double(const RawSlice&)> cost;
  std::function<void(Index first)> undo;
  std::vector<Index> reviews_at;
  std::function<void(Index first)> passes;
  std::function<bool(const RawSlice&)> reads_far;
};

class Stencil {
 public:
  static std::shared_ptr<Stencil> declare(Worker& worker, std::string_view name,
                                          std::size_t dimensions, const Box<3>& grid, Index reach,
                                          const StencilOptions& options);
  virtual ~Stencil() = default;

  virtual std::size_t add_field(FieldSpec spec) = 0;
  virtual std::size_t add_network(NetworkSpec spec) = 0;
  virtual ArrayId declare_as_array(std::size_t field, Element element) = 0;
  virtual void inherit(std::size_t field, std::string_view saved_as) = 0;
  virtual std::optional<Advanced> advance_of(const Predecessor& old) = 0;
  virtual RawSlice own(StepId step) = 0;
  virtual void own_in_parts(StepId step, const std::function<void(const RawSlice&)>& visit) = 0;
  virtual Index advance(Index steps, const RawRules& rules, Site site) = 0;
  virtual void keep(StepId step) = 0;
  virtual void revert(StepId step) = 0;
  virtual int threads() const = 0;
};

}  // namespace polder::core
