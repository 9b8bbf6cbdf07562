// The variables that a program has named in keep(). They go into the loops' journals wherever the
// way back in leaves code out: at the start of a superstep that is not its loop's first, and at the
// end of a loop. So the code that runs again sees the values that it saw at first.
#pragma once

#include <memory>
#include <set>
#include <tuple>

#include "worker/loops/kept_locals.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

// Its functions throw UsageError.
class KeptVariables {
 public:
  enum class Moment : std::uint8_t { kStart, kAfterInnerLoop };

  explicit KeptVariables(LoopStack& loops) : loops_(loops) {}

  // `former_bytes` is as for core::keep_former_piece.
  void add(core::Variable variable, std::optional<std::size_t> former_bytes = {});
  void remove(const void* address);  // undoes one add()
  void remove_wholly(const void* address);
  void end_superstep();  // removes those that the innermost superstep has added

  // For a language that hands an array over element by element.
  using Piece = std::span<std::byte>;
  std::shared_ptr<void>& add_piece(Piece piece);  // as core::keep_piece
  void remove_piece(Piece piece) { cut_out(piece, 0); }
  void remove_pieces_of(const void* companion);

  // Those whose function has returned. It looks once for each place that opens a loop.
  void refuse_dead_ones(const void* site, std::uint32_t line);

  std::size_t depth() const { return loops_.frames().size() - 1; }
  void record(Moment moment);
  void replay(Moment moment);

 private:
  // The way back in leaves finished supersteps out. So what one of them has kept must leave no
  // trace, not even in the order.
  struct Kept {
    core::Variable variable;
    Piece piece;  // in place of that
    std::size_t depth = 0;
    Lifetime lifetime;
    std::shared_ptr<void> companion = nullptr;  // of a piece
    std::size_t calls = 1;                      // of add() at that depth of loops, that still hold
    bool is_hidden = false;                     // by a later one for the same address
    std::optional<std::size_t> former_bytes = {};

    Bytes place() const;  // none for one that can grow
  };
  using Place = std::vector<Kept>::iterator;

  // Of one superstep.
  struct EndedLoops {
    std::string last_record;
    ExitBudget budget;
  };

  Place find_last(const void* address);
  void erase(Place one);
  void cut_out(Piece gone, std::size_t least_depth);
  std::size_t bytes_of_pieces(Place first);  // that follow each other from there
  std::uint64_t source_of(std::size_t number) const;
  EndedLoops& ended_loops();
  void read_all();  // into `record_`
  void write_all(Bytes record);
  void note_loop_end();
  static bool write_if_fitting(Bytes record, const std::vector<const Kept*>& targets,
                               bool has_former_pieces = false);

  LoopStack& loops_;
  std::vector<Kept> kept_;
  std::string record_;                                                     // kept for its capacity
  std::vector<EndedLoops> ended_loops_;                                    // by depth
  std::set<std::tuple<const void*, std::uint32_t, const void*>> checked_;  // with the stack's top
};

}  // namespace polder::worker
