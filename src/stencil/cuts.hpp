// How one box is shared among runs of teams, its parts. It is halved again and again, between pods
// first, so that each pod and each team has one compact box.
#pragma once

#include <span>
#include <vector>

#include "model/ids.hpp"
#include "stencil/grid.hpp"
#include "stencil/teams.hpp"

namespace polder::stencil {

// Cells that each take so much work.
struct Load {
  Box3 box;
  double weight = 1;
};

double work_of(std::span<const Load> loads);

class Cuts {
 public:
  struct Cut {
    std::size_t axis = 0;
    Index at = -1;  // until it is first placed

    bool operator==(const Cut&) const = default;
    POLDER_FIELDS(axis, at)
  };

  // What a save holds. Each cut comes before the part of its number.
  struct State {
    std::vector<Cut> aims;
    std::vector<Cut> cuts;
    POLDER_FIELDS(aims, cuts)
  };

  // `starts` has the first team of each part, and then the end. They come from Teams::middle.
  Cuts(const Grid& grid, const Teams& teams, std::span<const std::size_t> starts);

  // With each team as a part: the whole grid in equal areas, or as the teams' `boxes` share it.
  static Cuts equal(const Grid& grid, const Teams& teams);
  static Cuts between(const Grid& grid, const Teams& teams, std::vector<Box3> boxes);

  enum class Axes : std::uint8_t { kStay, kMayTurn, kTurnFreely };

  // Aims at work in proportion to each part's share. If the axes stay, so does an aim that is
  // nearly right.
  void aim(const Box3& whole, const std::vector<Load>& loads, std::span<const double> shares,
           Axes axes);

  // The first takes each cut to its aim. The second moves it toward `swing` beyond that, by at most
  // `most`, and cannot turn it.
  void jump() { state_.cuts = state_.aims; }
  void creep(Index swing, Index most);
  Index longest_way() const;  // that any must creep. There is none for a cut at the grid's edge

  std::vector<Box3> boxes(const Box3& whole) const;  // by part. Some may be empty

  const State& state() const { return state_; }
  void restore(State state);

 private:
  // Of the parts [first, end), which share a box.
  struct Halving {
    std::size_t first = 0;
    std::size_t middle = 0;
    std::size_t end = 0;
  };

  using Profiles = std::array<std::vector<double>, 3>;  // of the work along each axis

  static Cuts of_each_team(const Grid& grid, const Teams& teams);
  void halve(const Teams& teams, std::span<const std::size_t> starts, std::size_t first,
             std::size_t end);
  std::size_t choose_axis(const Profiles& profiles, const Cut& old) const;
  Cut place(const Box3& box, std::span<const Load> loads, double share, const Cut& old,
            Axes axes) const;

  Grid grid_;
  std::size_t parts_;
  std::vector<Halving> halvings_;  // each before those of its halves
  State state_;
};

}  // namespace polder::stencil
