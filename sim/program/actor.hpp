#pragma once

#include <set>

#include "program/atlas.hpp"
#include "random.hpp"

namespace polder::sim {

// What the rules allow at one place in a program.
struct Licence {
  bool in_superstep = false;
  bool may_look = false;
  bool may_paint = false;
  bool may_overwrite = false;
  bool in_place = false;  // which kind of writable view this superstep uses
  std::set<Level> split;  // levels between arrive and wait, at which nothing may be read
};

// Makes up one rank's operations, and plays each on the interpreter to learn what it must return.
class Actor {
 public:
  Actor(Random& random, Script& script, const Atlas& atlas, Interpreter& interpreter)
      : random_(random), script_(script), atlas_(atlas), interpreter_(interpreter) {}

  void act(Rank rank, const Licence& licence, Block& block);

  void give(Rank rank, Level level, std::size_t state, Rank root, Block& block);
  Op fetch(Rank rank, Level level,
           std::size_t array);  // once the interpreter has passed the boundary
  Op recall(Rank rank, std::size_t state) const;
  Op print(Rank rank);

  // Checks all that the rank holds.
  void audit(Rank rank, Block& block);

 private:
  void maybe_observe(Block& block);
  Op gift(Rank rank, Level level, std::size_t state, Rank root);
  std::optional<Op> random_op(Rank rank, const Licence& licence);
  std::optional<Op> get(Rank rank, std::size_t array, const Licence& licence);
  std::optional<Op> write(Rank rank, std::size_t array);
  std::optional<Op> post(Rank rank);
  Op read_list(Rank rank, std::size_t array, bool of_ghosts);
  Op locate(Rank rank);
  Op look(Rank rank, std::size_t array, const Box<3>& box);
  Op paint(Rank rank, std::size_t array, const Licence& licence);

  Cells reachable_cells(Rank rank, std::size_t array, const std::set<Level>& barred);
  Box<3> with_halo(Rank rank, std::size_t array) const;
  using Sight = Bits (Interpreter::*)(Rank, Cell) const;
  std::vector<Bits> read(Rank rank, std::size_t array, const Cells& cells,
                         Sight sight = &Interpreter::read);
  std::vector<Bits> values(core::Type type, std::size_t count);
  std::vector<Bits> with_observed(std::vector<Bits> values);
  Cell cell(Rank rank, std::size_t array, const Point<3>& point) const;

  Random& random_;
  Script& script_;
  const Atlas& atlas_;
  Interpreter& interpreter_;
  Bits last_read_ = 0;
  std::optional<Bits> token_;  // of what the acting rank has just observed
  std::map<std::pair<Rank, std::size_t>, std::vector<Bits>> fetched_;  // by rank and array
  std::uint64_t lines_ = 0;
};

}  // namespace polder::sim
