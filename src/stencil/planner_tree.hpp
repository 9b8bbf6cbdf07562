// How the cuts follow the teams' speeds and work, with no barrier, and with no team that knows or
// hears all others.
//
// Planners form a tree with the teams as its leaves, and each lives with one of its teams. Their
// notes ride on the exchanges, and go one hop in each leg. In every leg a planner:
//
//   - sums up its children's reports for its parent;
//   - shares the next box of its itinerary among its children, and shows that draft to its
//   partners;
//   - gives each child an itinerary, from the drafts of the leg before: its own and its partners'.
//
// So each tier plans two legs further ahead than the one below. The root has no partners to wait
// for, and saves one of them.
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
  enum class Motion : std::uint8_t { kCreep, kJump, kToEqualAreas };

  Motion motion = Motion::kCreep;
  Index travel = 0;  // of a change, in cells. The cuts swing so far, to and fro
};

// One team's part of the tree.
class PlannerTree {
 public:
  using Draft = std::vector<Move>;  // of a planner's children

  // For the planner of that tier. The root's is 0, and the team itself has the last.
  struct Note {
    std::uint32_t tier = 0;
    std::variant<LoadReport, Itinerary, Draft> body;
    POLDER_FIELDS(tier, body)
  };

  // Of one leg. Both are by rank, and without this team.
  struct Post {
    std::map<int, std::vector<Note>> notes;
    std::set<int> sources;
  };

  struct SavedPlanner {
    Cuts::State cuts;
    Itinerary itinerary;  // that it drafts next
    Draft drafts;         // its own last one, and then its partners'
    Index swing = 0;      // of those
    std::vector<LoadReport> reports;
    POLDER_FIELDS(cuts, itinerary, drafts, swing, reports)
  };

  // What a save holds.
  struct State {
    Itinerary itinerary;
    std::vector<SavedPlanner> planners;
    POLDER_FIELDS(itinerary, planners)
  };

  // No tree plans further ahead.
  static constexpr Index kMostLegsAhead = 9;

  // The leg that the root plans is so many after the present one.
  static Index legs_ahead(std::size_t teams);
  // From the first reports until the root's cuts follow them.
  static Index legs_to_act(std::size_t teams);
  // From the first reports until all tiers have followed them, if the cuts may jump.
  static Index legs_to_fit(std::size_t teams);

  // At rest, in equal areas or at the cuts between all teams that are given.
  PlannerTree(const Grid& grid, const Teams& teams, int rank, Index stride,
              const std::optional<std::vector<Cuts::Cut>>& cuts = {})
      : PlannerTree(grid, teams, Cuts::equal(grid, teams), rank, stride, cuts) {}
  PlannerTree(const Grid& grid, const Teams& teams, Cuts equal, int rank, Index stride,
              const std::optional<std::vector<Cuts::Cut>>& cuts = {});

  bool has_peers() const { return tiers_ > 0; }              // or else there is nothing to plan
  const Itinerary& itinerary() const { return itinerary_; }  // of the present leg

  // A leg calls the first once, and the second for each source. Then the next leg is the present
  // one. `prospects` has the present leg and the kMostLegsAhead after it.
  Post write(const LoadReport& own, std::span<const Prospect> prospects);
  void read(int source, std::vector<Note> notes);

  State state() const;
  void restore(State state);

 private:
  struct Planner {
    std::uint32_t tier = 0;
    int parent = 0;             // these two are ranks
    std::vector<int> children;  // in order
    std::vector<Cuts::Cut> equal_cuts;
    Cuts cuts;
    SavedPlanner known;  // but for the cuts
  };

  void draft(Planner& planner, const Prospect& prospect) const;
  void send_itineraries(const Planner& planner, Post& post) const;

  Grid grid_;
  int rank_;
  Index stride_;
  std::uint32_t tiers_;  // of planners
  int parent_ = 0;
  Itinerary itinerary_;
  std::vector<Planner> planners_;  // that live here
};

}  // namespace polder::stencil
