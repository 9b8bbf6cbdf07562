// Which blocks of cells are at rest. It follows from the cells, so it is not saved.
#pragma once

#include "stencil/field_storage.hpp"
#include "stencil/first_active_steps.hpp"

namespace polder::stencil {

class RestMap {
 public:
  RestMap(const Grid& grid, const FieldStorage& storage, Threads& threads)
      : grid_(grid), blocks_(grid), storage_(storage), threads_(threads) {}

  // Follows the storage, and keeps what it knows of the blocks that it covered before.
  void cover_storage();

  // These cells have been written to.
  void forget(const Box3& cells);

  // For one leg.
  struct Survey {
    const Grid& grid;  // with the reach of the rules
    const core::RawRules& rules;
    Index number = 0;
    Index steps_ahead = 0;  // of the storage's present, at its start
    Index steps = 0;
    std::span<const Box3> stirred;
  };

  // The blocks under a leg's pyramid that move at its start, and those newly found at rest.
  struct Findings {
    std::vector<Point3> moving;
    std::vector<Point3> settled;
  };

  // The first is for a pyramid within the team's `box`, whose base has just gained the `pieces`.
  // The second is for the gaps.
  FirstActiveSteps survey_base(const Survey& survey, const Box3& box, std::span<const Box3> pieces,
                               Findings& findings);
  FirstActiveSteps survey_staircases(const Survey& survey, std::span<const Box3> flights);

  // The settled blocks move at step 0 in here.
  FirstActiveSteps settling(const Findings& findings) const {
    return {grid_, covered_, findings.settled, 0};
  }

 private:
  // What the last look found. A block that rested is stale once a change may have reached it.
  enum class Block : std::uint8_t { kMoved, kRests, kStale };

  Block& operator[](const Point3& block) { return found_[ordinal_in(covered_, block)]; }
  void survey_piece(const Survey& survey, const Box3& box, const Box3& piece, Findings& findings);
  FirstActiveSteps spread_from(std::vector<Point3> moving, const Survey& survey);

  Grid grid_;
  Blocks blocks_;
  const FieldStorage& storage_;
  Threads& threads_;
  Box3 covered_;
  std::vector<Block> found_;
};

}  // namespace polder::stencil
