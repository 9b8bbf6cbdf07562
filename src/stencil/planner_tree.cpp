#include "stencil/planner_tree.hpp"

#include <bit>
#include <numeric>
#include <utility>

#include "model/errors.hpp"

namespace polder::stencil {
namespace {

// A planner has about 16 children. The root may have twice as many, if that saves a tier. Saves
// rest on the tree's shape.
constexpr std::uint32_t kHalvingsInTier = 4;

std::uint32_t halvings_of(std::size_t teams) { return std::bit_width(teams - 1); }

std::uint32_t tiers_of(std::size_t teams) {
  return teams == 1 ? 0 : std::max<Index>(1, ceiling_of(halvings_of(teams) - 1, kHalvingsInTier));
}

// The first team of each planner of a tier, and then the end.
using Starts = std::vector<std::size_t>;

// By tier, and last for the teams themselves.
std::vector<Starts> starts_of_tiers(const Teams& teams) {
  const std::uint32_t count = tiers_of(teams.count());
  std::vector<Starts> tiers;
  Starts starts{0, teams.count()};
  for (std::uint32_t left = halvings_of(teams.count()); tiers.size() < count;) {
    tiers.push_back(starts);
    for (; left > (count - tiers.size()) * kHalvingsInTier; --left) {
      for (std::size_t at = starts.size() - 1; at > 0; --at) {
        if (starts[at] - starts[at - 1] > 1)
          starts.push_back(teams.middle(starts[at - 1], starts[at]));
      }
      std::ranges::sort(starts);
    }
  }
  Starts& leaves = tiers.emplace_back(teams.count() + 1);
  std::iota(leaves.begin(), leaves.end(), 0);
  return tiers;
}

// Each member of a tier that is so far above the teams, staying where its teams' `boxes` are.
// Planners live with the last teams, since the first ones lead their pods.
std::vector<Move> standstill(const Teams& teams, const Starts& starts, std::size_t height,
                             std::span<const Box3> boxes) {
  std::vector<Move> moves;
  for (std::size_t at = 1; at < starts.size(); ++at) {
    const auto own = boxes.subspan(starts[at - 1], starts[at] - starts[at - 1]);
    const Box3 box = std::accumulate(own.begin(), own.end(), Box3{}, hull);
    const std::size_t host = starts[at] - std::clamp<std::size_t>(height, 1, own.size());
    moves.push_back({teams.captain(host), box, box});
  }
  return moves;
}

// The box as it would be with the cuts at their aims.
Box3 without_swing(const Grid& grid, Box3 box, Index swing) {
  if (box.empty()) return box;
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis) {
    if (box.begin[axis] > grid.bounds.begin[axis]) box.begin[axis] -= swing;
    if (box.end[axis] < grid.bounds.end[axis]) box.end[axis] -= swing;
  }
  return overlap(box, grid.bounds);
}

}  // namespace

Index PlannerTree::legs_ahead(std::size_t teams) {
  return std::max<Index>(0, 2 * Index{tiers_of(teams)} - 1);
}

Index PlannerTree::legs_to_act(std::size_t teams) { return tiers_of(teams) + legs_ahead(teams); }

// Reports go up a tier in one leg, and plans come down in two. Only then do the lower planners
// learn of the work in their new boxes.
Index PlannerTree::legs_to_fit(std::size_t teams) {
  const Index tiers = tiers_of(teams);
  return 3 * tiers * (tiers + 1) / 2 + std::max<Index>(tiers - 1, 0);
}

PlannerTree::PlannerTree(const Grid& grid, const Teams& teams, Cuts equal, int rank, Index stride,
                         const std::optional<std::vector<Cuts::Cut>>& cuts)
    : grid_(grid), rank_(rank), stride_(stride), tiers_(tiers_of(teams.count())) {
  POLDER_ASSERT(legs_ahead(teams.count()) <= kMostLegsAhead);
  Cuts all = std::move(equal);
  const std::vector<Cuts::Cut> equal_cuts = all.state().cuts;
  if (cuts) all.restore({*cuts, *cuts});
  const std::vector<Box3> boxes = all.boxes(grid.bounds);
  const std::vector<Starts> starts = starts_of_tiers(teams);
  const std::size_t team = teams.team_of(rank);

  std::vector<Move> peers = standstill(teams, starts[0], tiers_, boxes);
  for (std::uint32_t tier = 0; tier < tiers_; ++tier) {
    const Starts& lower = starts[tier + 1];
    std::vector<Move> below = standstill(teams, lower, tiers_ - tier - 1, boxes);
    const auto children_of = [&](std::size_t peer) {
      const auto place = [&](std::size_t start) {
        return below.begin() + (std::ranges::lower_bound(lower, start) - lower.begin());
      };
      return std::span(place(starts[tier][peer]), place(starts[tier][peer + 1]));
    };
    const std::size_t number =
        std::ranges::upper_bound(starts[tier], team) - starts[tier].begin() - 1;
    const Move own = peers[number];
    if (own.rank == rank) {
      const std::span children = children_of(number);
      const auto parts =
          std::span(lower).subspan(children.data() - below.data(), children.size() + 1);
      Planner planner{.tier = tier, .parent = parent_, .cuts = {grid, teams, parts}};
      planner.known.itinerary = itinerary_among(grid, stride, own, peers);
      Draft& drafts = planner.known.drafts;
      std::vector<Cuts::Cut> now;
      for (std::size_t part = 0; part < children.size(); ++part) {
        drafts.push_back(children[part]);
        planner.children.push_back(children[part].rank);
        planner.equal_cuts.push_back(equal_cuts[parts[part]]);
        now.push_back(all.state().cuts[parts[part]]);
        planner.known.reports.push_back({.teams = static_cast<int>(parts[part + 1] - parts[part])});
      }
      planner.cuts.restore({now, now});
      for (const Move& partner : planner.known.itinerary.partners) {
        const auto at = std::ranges::find(peers, partner.rank, &Move::rank) - peers.begin();
        std::ranges::copy(children_of(at), std::back_inserter(drafts));
      }
      planners_.push_back(std::move(planner));
    }
    parent_ = own.rank;
    peers = std::move(below);
  }
  itinerary_ = itinerary_among(grid, stride, peers[team], peers);
}

void PlannerTree::draft(Planner& planner, const Prospect& prospect) const {
  SavedPlanner& known = planner.known;
  const Move& own = known.itinerary.own;
  const std::vector<Box3> before = planner.cuts.boxes(own.box);
  known.swing = known.itinerary.swing;
  if (prospect.motion == Prospect::Motion::kToEqualAreas) {
    planner.cuts.restore({planner.equal_cuts, planner.equal_cuts});
  } else {
    const Box3 box = without_swing(grid_, own.next, known.swing);
    const bool jumps = prospect.motion == Prospect::Motion::kJump;
    planner.cuts.aim(box, loads_from(grid_, known.reports, box), shares_from(known.reports),
                     jumps ? Cuts::Axes::kMayTurn : Cuts::Axes::kStay);
    jumps ? planner.cuts.jump(known.swing) : planner.cuts.creep(known.swing, stride_);
  }
  const std::vector<Box3> after = planner.cuts.boxes(own.next);
  known.drafts.clear();
  for (std::size_t part = 0; part < after.size(); ++part) {
    known.drafts.push_back({planner.children[part], before[part], after[part]});
  }
}

void PlannerTree::send_itineraries(const Planner& planner, Post& post) const {
  const Draft& drafts = planner.known.drafts;
  for (const Move& child : std::span(drafts).first(planner.children.size())) {
    Itinerary itinerary = itinerary_among(grid_, stride_, child, drafts);
    itinerary.swing = planner.known.swing;
    post.notes[child.rank].push_back({planner.tier + 1, std::move(itinerary)});
    post.sources.insert(child.rank);
  }
}

PlannerTree::Post PlannerTree::write(const LoadReport& own, std::span<const Prospect> prospects) {
  Post post;
  const auto trade = [&](int rank, Note note) {
    post.notes[rank].push_back(std::move(note));
    post.sources.insert(rank);
  };
  trade(parent_, {tiers_ - 1, own});
  for (Planner& planner : planners_) {
    SavedPlanner& known = planner.known;
    const std::size_t ahead = std::size_t{2} * (tiers_ - planner.tier);
    if (planner.tier == 0) {
      const Index travel = prospects[ahead - 1].travel;
      known.itinerary.swing = known.swing > 0 ? -(travel / 2) : travel - travel / 2;
      draft(planner, prospects[ahead - 1]);
      send_itineraries(planner, post);
      continue;
    }
    send_itineraries(planner, post);
    draft(planner, prospects[ahead]);
    for (const Move& partner : known.itinerary.partners) {
      trade(partner.rank, {planner.tier, known.drafts});
    }
    trade(planner.parent, {planner.tier - 1, summary_of(grid_, known.reports)});
  }
  post.sources.erase(rank_);
  if (const auto to_itself = post.notes.extract(rank_)) read(rank_, std::move(to_itself.mapped()));
  return post;
}

void PlannerTree::read(int source, std::vector<Note> notes) {
  for (auto& [tier, body] : notes) {
    if (tier == tiers_) {
      itinerary_ = std::get<Itinerary>(std::move(body));
      continue;
    }
    const auto planner = std::ranges::find(planners_, tier, &Planner::tier);
    POLDER_ASSERT(planner != planners_.end());
    SavedPlanner& known = planner->known;
    if (const auto* report = std::get_if<LoadReport>(&body)) {
      const auto child = std::ranges::find(planner->children, source);
      known.reports.at(child - planner->children.begin()) = *report;
    } else if (const auto* draft = std::get_if<Draft>(&body)) {
      known.drafts.insert(known.drafts.end(), draft->begin(), draft->end());
    } else {
      known.itinerary = std::get<Itinerary>(std::move(body));
    }
  }
}

PlannerTree::State PlannerTree::state() const {
  State state{itinerary_};
  for (const Planner& planner : planners_) {
    state.planners.emplace_back(planner.known).cuts = planner.cuts.state();
  }
  return state;
}

void PlannerTree::restore(State state) {
  POLDER_ASSERT(state.planners.size() == planners_.size());
  itinerary_ = std::move(state.itinerary);
  for (std::size_t at = 0; at < planners_.size(); ++at) {
    planners_[at].cuts.restore(std::exchange(state.planners[at].cuts, {}));
    planners_[at].known = std::move(state.planners[at]);
  }
}

}  // namespace polder::stencil
