#pragma once

#include <array>
#include <vector>

#include "core/clock.hpp"
#include "core/ground.hpp"
#include "core/row_forcing.hpp"
#include "core/row_kernel.hpp"
#include "core/seam.hpp"
#include "core/wet_map.hpp"

namespace flood {

// What all sweeps over one block share.
struct Site {
  Site(const Problem& problem, const Window& block, const Window& owned);
  Site(const Site&) = delete;

  void record_peaks(const Water& water, double time, Index row, Span span) const;

  const Problem& problem;
  Window block;
  Window owned;
  Ground ground;
  RowForcing forcing;
  WetMap wet;
  Peaks peaks;
  float deepest = 0;  // the deepest owned cell that a chosen time step has met
};

// One step of one part of a block.
struct Pass {
  Tick tick;
  Window part;
  Region region;            // the cells of `part` that take the step
  std::vector<Seam> seams;  // opened in this order
  Index heading = 1;        // south, or -1 for north
  bool leads = true;        // finds its rows in memory, rather than in cache
};

// Takes a pass in place, one row at a time. A row's old values are read for its own new flows and
// those of the rows on either side, so it is replaced as soon as the sweep has passed all three.
class Sweep {
 public:
  // A sweep to the south is done with the rows before the one that it has visited, and looks two
  // rows ahead. So the next step's can follow this many rows behind.
  static constexpr Index kLag = 3;

  explicit Sweep(Site& site);

  void begin(const Water& water, Pass pass);

  // Call this for each row of rows_to_visit(), in the order of the heading. Others do no harm.
  void visit(Index row);
  static Window rows_to_visit(const Window& part) { return with_halo(part).grown(2, 1); }

 private:
  static constexpr Index kLineRows = 3;

  void enter(Index row);
  void leave(Index row);
  void move_seam(const Seam& seam, Index row);
  void step_row(Index row);
  bool compute_row_flows(Index row);
  void note_deepest(Index row);
  void move_water(Index row, Span span);
  kernel::Surroundings surroundings(Index row, Index column) const;

  std::vector<Span>& spans(Index row) { return spans_[static_cast<std::size_t>(row) % 4]; }
  kernel::RowFaces faces(Index row, Index column) const;
  float depth_to_note() const;
  Index line(Index row) const { return (row - site_.block.top + kReachBefore) % kLineRows; }

  Site& site_;
  Water water_;
  Pass pass_;
  Window reach_;  // what the pass may read
  scheme::Coefficients step_;
  float stable_depth_ = 0;
  RowForcing::Dose dose_;
  PlaneBuffer lines_;                       // new flows of the rows around the sweep
  std::array<std::vector<Span>, 4> spans_;  // the cells of those rows that take the step
  std::vector<Span> flow_spans_;
};

}  // namespace flood
