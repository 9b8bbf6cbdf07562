// A program written out in full: what each rank does in each superstep, and what every read must
// return. A branch or an address that depends on a read is already resolved, which loses nothing,
// since a run stops at the first read that differs.
#pragma once

#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "model/shape.hpp"
#include "polder/core.hpp"

namespace polder::sim {

// A value of any element type, in the low bytes.
using Bits = std::uint64_t;

// The plain struct among the element types. Its size does not divide a page.
struct Triple {
  std::uint16_t parts[3];
};

template <class T>
T from_bits(Bits bits) {
  T value;
  std::memcpy(&value, &bits, sizeof value);
  return value;
}

template <class T>
Bits to_bits(const T& value) {
  Bits bits = 0;
  std::memcpy(&bits, &value, sizeof value);
  return bits;
}

// Calls `use` with a value of the C++ type that `type` names.
template <class Use>
auto with_type(core::Type type, Use use) {
  switch (type) {
    case core::Type::kInt32:
      return use(std::int32_t{});
    case core::Type::kInt64:
      return use(std::int64_t{});
    case core::Type::kFloat:
      return use(float{});
    case core::Type::kDouble:
      return use(double{});
    default:
      return use(Triple{});
  }
}

struct ArrayPlan {
  core::Type type{};
  std::size_t dimensions = 1;
  bool per_pod = false;
  std::vector<Layout<3>> layouts;  // one, or one for each pod
  ArrayOptions options;
  std::vector<std::vector<Point<3>>> ghosts;  // by rank, if it has any
};

struct Region {
  std::size_t array = 0;
  Pod pod{};  // whose copy, of a pod array
  Box<3> box;
};

struct TransferPlan {
  Level level{};
  Region from;
  Region to;
};

// What sets a piece of private state. A sum is of doubles, and a min or max of 64-bit integers.
enum class Source : std::uint8_t {
  kSum,
  kMin,
  kMax,
  kSumBefore,
  kArgMax,
  kGather,
  kBroadcast,
  kOwn,
  kSumEach
};

inline constexpr std::size_t kRowWidth = 3;  // of kSumEach

struct Cells {
  std::vector<Point<3>> points;
  std::optional<Box<3>> box;  // if the points are to be named as one
};

namespace op {

struct Get {
  std::size_t array;
  Cells cells;
  std::vector<Bits> expected;
};

// Through a read view.
struct Look {
  std::size_t array;
  Cells cells;
  std::vector<Bits> expected;
};

struct Fetch {
  std::size_t array;
  Cells cells;
};

// What the array's last fetch has delivered, or what its ghosts hold.
struct ReadList {
  std::size_t array;
  bool of_ghosts;
  std::vector<Bits> expected;
};

// Through a writable view.
struct Paint {
  std::size_t array;
  core::ViewMode mode;
  Cells cells;
  std::vector<Bits> expected;  // before, unless the view overwrites; and then those `beside`
  std::vector<Bits> values;
  Cells beside;  // cells that it only reads, outside its box
};

struct Write {
  std::size_t array;
  core::Operation operation;
  Cells cells;
  std::vector<Bits> values;
};

// To a collective, or to the worker's own list. For kArgMax, each value is followed by its place.
struct Give {
  std::size_t state;
  std::vector<Bits> values;
  Rank root{};          // of a broadcast
  bool append = false;  // to its own list
};

struct Recall {
  std::size_t state;
  std::vector<Bits> expected;
};

struct Post {
  Rank to;
  std::vector<Bits> values;
};

struct Collect {
  std::vector<Bits> expected;  // sender and value, in turn
};

struct Print {
  std::string line;
};

// The value is new in every execution, so the script holds a token in its place. The ops that
// follow may write that token, and reads may expect it.
struct Observe {
  Bits token;
  std::size_t padding;  // further words of the value
};

// All ranks compare what they have found in place of each token.
struct Reconcile {};

struct Relayout {
  std::size_t array;
  std::vector<Layout<3>> layouts;  // as in ArrayPlan
  std::optional<Recall> recall;    // in the function that gives them
};

// Asks who owns what.
struct Locate {
  std::size_t array;
  Point<3> point;
  Rank owner;
  Box<3> tile;  // of that owner
};

// Adds a frame to the array's Zarr output.
struct Store {
  std::size_t array;
};

struct Arrive {};
struct Wait {};
struct Loop;

}  // namespace op

using Op = std::variant<op::Get, op::Look, op::Fetch, op::ReadList, op::Paint, op::Write, op::Give,
                        op::Recall, op::Post, op::Collect, op::Print, op::Observe, op::Reconcile,
                        op::Relayout, op::Locate, op::Store, op::Arrive, op::Wait, op::Loop>;
using Block = std::vector<Op>;

struct op::Loop {
  Level level;
  Index count;  // it may return from the last of its supersteps. Negative if open-ended
  std::vector<Block> supersteps;
};

// What only some programs use, so that the protocol also runs without.
struct Features {
  bool observes = false;
  bool relayouts = false;
  std::string store;             // for Zarr output. With none it writes no file
  bool fetches = false;          // and has ghosts, periodic halos, scans, places and rows of sums
  bool reads_on_demand = false;  // its open arrays are so
};

struct Script {
  Shape shape;
  Features features;
  std::vector<ArrayPlan> arrays;
  std::vector<TransferPlan> transfers;
  std::vector<Source> states;
  Access mailbox = Access::kClosed;  // closed means that there is none
  std::set<Bits> tokens;
  std::vector<Block> ranks;
  std::vector<std::string> lines;                   // the job's output, all distinct
  std::map<std::string, std::vector<Bits>> stored;  // by name in the store: all frames, row by row
  std::uint64_t job_supersteps = 0;
};

}  // namespace polder::sim
