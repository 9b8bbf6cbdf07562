// Which blocks of cells are at rest, at the start of each stage. It follows from the cells, so it
// is not saved.
//
// Whoever takes cells to a stage's start marks them there. So the marks on all cells from which a
// task follows are complete when it begins. Those that come later can only cause needless steps.
#pragma once

#include <map>

#include "stencil/field_storage.hpp"
#include "stencil/first_active_steps.hpp"
#include "stencil/pieces.hpp"
#include "stencil/schedule.hpp"

namespace polder::stencil {

// For one step. Cells of a block without marks rest, have been stepped so, and are the same in both
// buffers. Any thread may add marks and read them.
class Marks {
 public:
  enum Kind : std::uint8_t { kChanged = 1, kMoves = 3 };  // the second includes the first

  Marks(const Grid& grid, const Box3& cells) : blocks_(grid) { cover(cells); }

  // Keeps the marks of the blocks that it covered before.
  void cover(const Box3& cells);

  void add(const Box3& cells, Kind kind);
  bool has(const Point3& block, Kind kind) const;
  Unrest unrest_in(const Box3& cells) const;

  // When each of `cells` may first change, in so many steps, if changes spread by the grid's reach.
  FirstActiveSteps spread(const Grid& grid, const Box3& cells, Index steps) const;
  // In here, the blocks that have changed move at step 0.
  FirstActiveSteps changed(const Grid& grid, const Box3& cells) const;

 private:
  std::vector<Point3> find(const Box3& blocks, Kind kind) const;

  Blocks blocks_;
  Box3 covered_;
  std::vector<std::atomic<std::uint8_t>> kinds_;
};

class RestMap {
 public:
  RestMap(const Grid& grid, const FieldStorage& storage, Threads& threads)
      : grid_(grid), storage_(storage), threads_(threads) {}

  Marks& at(Index step);  // good until it is dropped
  void drop_before(Index step);
  void cover_storage();

  // Any cell may have changed, or may no longer count as resting.
  void forget() { is_known_ = false; }
  // The present becomes step 0.
  void begin_advance();
  // If they were forgotten, looks at all cells of the box, which must be of the storage's present.
  void recall(const core::RawRules& rules, const Box3& box, Index present);

  void stir(const Leg& leg, std::span<const Box3> boxes);

  // Looks at cells that have just been unpacked, for a leg that begins `steps_ahead` of the
  // present.
  void receive(const core::RawRules& rules, const Leg& leg, Index steps_ahead,
               std::span<const Manifest> manifests);

 private:
  void for_each_block(std::span<const Box3> boxes, const std::function<void(const Box3&)>& visit);

  Grid grid_;
  const FieldStorage& storage_;
  Threads& threads_;
  std::map<Index, Marks> marks_;
  std::atomic<bool> is_known_ = false;
};

}  // namespace polder::stencil
