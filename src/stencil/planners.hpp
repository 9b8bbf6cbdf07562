// How the cuts follow the teams' speeds and work from leg to leg, with no barrier.
//
// The teams form groups of about 32, whose own boxes follow the last census (see census.hpp).
// Each group has a planner, which lives with its last team. Notes ride on the
// exchanges, and go one hop in each leg. In every leg a planner:
//
//   - hears its teams' reports;
//   - shares its group's box among them, two legs ahead, and shows that draft to the planners of
//   the
//     groups around;
//   - gives each of its teams an itinerary, from the drafts of the leg before: its own and theirs.
//
// A planner that is the only one waits for no drafts, and plans one leg ahead.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <variant>

#include "stencil/itinerary.hpp"
#include "stencil/load_report.hpp"

namespace polder::stencil {

// What the cuts may do in a leg to come.
struct Prospect {
  Index travel = 0;  // of a change, in cells. The cuts swing so far, to and fro
  Index creep = 0;   // how far each may move
  bool goes_to_equal_areas = false;
};

// The first team of each group, and then the end. Saves rest on them.
std::vector<std::size_t> starts_of_groups(const Teams& teams);

using Draft = std::vector<Move>;  // of a group's teams

struct SavedPlanner {
  Cuts::State groups;  // between all of them
  Cuts::State teams;   // of its own
  Draft drafts;        // its own last one, and then the others'
  Index swing = 0;     // of those
  std::vector<LoadReport> reports;
  POLDER_FIELDS(groups, teams, drafts, swing, reports)
};

// One team's part of the planners.
class Planners {
 public:
  struct Report {
    LoadReport load;
    POLDER_FIELDS(load, load.unit)
  };
  using Note = std::variant<Report, Itinerary, Draft>;

  // Of one leg. Both are by rank, and without this team.
  struct Post {
    std::map<int, std::vector<Note>> notes;
    std::set<int> sources;
  };

  // What a save holds.
  struct State {
    Itinerary itinerary;
    bool jumps = false;
    std::optional<SavedPlanner> planner;
    POLDER_FIELDS(itinerary, jumps, planner)
  };

  // A planner drafts the leg that is so many after the present one.
  static constexpr Index kMostLegsAhead = 2;
  static Index legs_ahead(const Teams& teams);

  // At rest at the `cuts` between all teams. With the teams' boxes of now, the present leg first
  // jumps there.
  Planners(const Grid& grid, const Teams& teams, int rank, Index stride, const Cuts& cuts,
           std::span<const Box3> jumps_from = {});

  bool has_peers() const { return teams_.count() > 1; }      // or else there is nothing to plan
  const Itinerary& itinerary() const { return itinerary_; }  // of the present leg
  bool jumps() const { return jumps_; }                      // in that

  // A leg calls the first once, and the second for each source. Then the next leg is the present
  // one. `prospects` has the present leg and the kMostLegsAhead after it.
  Post write(const LoadReport& own, std::span<const Prospect> prospects);
  void read(int source, std::vector<Note> notes);

  // Between two legs, and alike on all teams. The `shares` are by team.
  void aim_groups(const std::vector<Load>& loads, std::span<const double> shares);

  State state() const;
  void restore(State state);

 private:
  struct Planner {
    Cuts groups;
    Cuts teams;
    SavedPlanner known;  // but for the cuts
  };

  int host_of(std::size_t group) const { return teams_.captain(starts_[group + 1] - 1); }
  std::vector<std::size_t> own_teams() const;  // and then the end
  void put_cuts_at(const Cuts& all);
  std::vector<Move> partners_of_group(std::span<const Box3> before) const;
  std::vector<Move> draft(const Prospect& prospect);  // returns those
  void send_itineraries(Post& post) const;

  Grid grid_;
  Teams teams_;
  int rank_;
  Index stride_;
  std::vector<std::size_t> starts_ = starts_of_groups(teams_);
  std::size_t group_;
  Itinerary itinerary_;
  bool jumps_;
  std::optional<Planner> planner_;  // if it lives here
};

}  // namespace polder::stencil
