#include "stencil/planners.hpp"

#include <bit>
#include <numeric>
#include <utility>

#include "model/errors.hpp"

namespace polder::stencil {
namespace {

// A group has up to 32 teams, or twice as many if it is the only one. Smaller ones even out speeds
// less well, and larger ones let a stall spread sooner (journal/stencil-census.md).
constexpr int kHalvingsInGroup = 5;

}  // namespace

std::vector<std::size_t> starts_of_groups(const Teams& teams) {
  std::vector<std::size_t> starts{0, teams.count()};
  const auto halvings = static_cast<int>(std::bit_width(teams.count() - 1));
  if (halvings <= kHalvingsInGroup + 1) return starts;
  for (int left = halvings; left > kHalvingsInGroup; --left) {
    for (std::size_t at = starts.size() - 1; at > 0; --at) {
      if (starts[at] - starts[at - 1] > 1)
        starts.push_back(teams.middle(starts[at - 1], starts[at]));
    }
    std::ranges::sort(starts);
  }
  return starts;
}

Index Planners::legs_ahead(const Teams& teams) {
  if (teams.count() == 1) return 0;
  return starts_of_groups(teams).size() == 2 ? 1 : kMostLegsAhead;
}

Planners::Planners(const Grid& grid, const Teams& teams, int rank, Index stride, const Cuts& cuts,
                   std::span<const Box3> jumps_from)
    : grid_(grid),
      teams_(teams),
      rank_(rank),
      stride_(stride),
      group_(std::ranges::upper_bound(starts_, teams.team_of(rank)) - starts_.begin() - 1),
      jumps_(!jumps_from.empty()) {
  const std::vector<Box3> boxes = cuts.boxes(grid.bounds);
  std::vector<Move> moves;
  for (std::size_t team = 0; team < teams.count(); ++team)
    moves.push_back({teams.captain(team), jumps_ ? jumps_from[team] : boxes[team], boxes[team]});
  itinerary_ = itinerary_among(grid, stride, moves[teams.team_of(rank)], moves);
  if (!has_peers() || host_of(group_) != rank) return;

  planner_.emplace(Cuts(grid, teams, starts_), Cuts(grid, teams, own_teams()));
  put_cuts_at(cuts);
  SavedPlanner& known = planner_->known;
  known.reports.resize(starts_[group_ + 1] - starts_[group_]);
  const auto add_standstill = [&](std::size_t group) {
    for (std::size_t team = starts_[group]; team < starts_[group + 1]; ++team)
      known.drafts.push_back({teams.captain(team), boxes[team], boxes[team]});
  };
  add_standstill(group_);
  for (const Move& partner : partners_of_group(planner_->groups.boxes(grid.bounds)))
    add_standstill(std::ranges::find(starts_, teams.team_of(partner.rank) + 1) - starts_.begin() -
                   1);
}

std::vector<std::size_t> Planners::own_teams() const {
  std::vector<std::size_t> teams(starts_[group_ + 1] - starts_[group_] + 1);
  std::iota(teams.begin(), teams.end(), starts_[group_]);
  return teams;
}

void Planners::put_cuts_at(const Cuts& all) {
  const auto before_each = [&](std::span<const std::size_t> starts) {
    std::vector<Cuts::Cut> cuts;
    for (const std::size_t team : starts.first(starts.size() - 1))
      cuts.push_back(all.state().cuts[team]);
    return Cuts::State{cuts, cuts};
  };
  planner_->groups.restore(before_each(starts_));
  planner_->teams.restore(before_each(own_teams()));
}

// In a leg that takes the groups from those boxes to their present ones.
std::vector<Move> Planners::partners_of_group(std::span<const Box3> before) const {
  std::vector<Move> moves;
  for (const Box3& next : planner_->groups.boxes(grid_.bounds))
    moves.push_back({host_of(moves.size()), before[moves.size()], next});
  return itinerary_among(grid_, stride_, moves[group_], moves).partners;
}

std::vector<Move> Planners::draft(const Prospect& prospect) {
  auto& [groups, teams, known] = *planner_;
  const std::vector<Box3> groups_before = groups.boxes(grid_.bounds);
  const std::vector<Box3> before = teams.boxes(groups_before[group_]);
  known.swing = known.swing > 0 ? -(prospect.travel / 2) : prospect.travel - prospect.travel / 2;
  if (prospect.goes_to_equal_areas) {
    put_cuts_at(Cuts::equal(grid_, teams_));
  } else {
    to_one_unit(grid_, known.reports);
    const auto tells = [](const LoadReport& report) { return !report.box.empty(); };
    if (std::ranges::any_of(known.reports, tells)) {
      Cuts without_swing = groups;
      without_swing.creep(0, prospect.creep);
      const Box3 box = without_swing.boxes(grid_.bounds)[group_];
      teams.aim(box, loads_from(grid_, known.reports, box), shares_from(known.reports),
                Cuts::Axes::kStay);
    }
    groups.creep(known.swing, prospect.creep);
    teams.creep(known.swing, prospect.creep);
  }
  known.drafts.clear();
  for (const Box3& next : teams.boxes(groups.boxes(grid_.bounds)[group_])) {
    const std::size_t at = known.drafts.size();
    known.drafts.push_back({teams_.captain(starts_[group_] + at), before[at], next});
  }
  return partners_of_group(groups_before);
}

void Planners::send_itineraries(Post& post) const {
  const SavedPlanner& known = planner_->known;
  for (const Move& team : std::span(known.drafts).first(known.reports.size())) {
    Itinerary itinerary = itinerary_among(grid_, stride_, team, known.drafts);
    itinerary.swing = known.swing;
    post.notes[team.rank].emplace_back(std::move(itinerary));
    post.sources.insert(team.rank);
  }
}

Planners::Post Planners::write(const LoadReport& own, std::span<const Prospect> prospects) {
  Post post;
  const auto trade = [&](int rank, Note note) {
    post.notes[rank].push_back(std::move(note));
    post.sources.insert(rank);
  };
  trade(host_of(group_), Report{own});
  if (planner_ && starts_.size() == 2) {
    draft(prospects[1]);
    send_itineraries(post);
  } else if (planner_) {
    send_itineraries(post);
    for (const Move& partner : draft(prospects[2])) trade(partner.rank, planner_->known.drafts);
  }
  jumps_ = false;
  post.sources.erase(rank_);
  if (const auto to_itself = post.notes.extract(rank_)) read(rank_, std::move(to_itself.mapped()));
  return post;
}

void Planners::read(int source, std::vector<Note> notes) {
  for (Note& note : notes) {
    if (const auto* report = std::get_if<Report>(&note)) {
      planner_.value().known.reports.at(teams_.team_of(source) - starts_[group_]) = report->load;
    } else if (const auto* draft = std::get_if<Draft>(&note)) {
      std::ranges::copy(*draft, std::back_inserter(planner_.value().known.drafts));
    } else {
      itinerary_ = std::get<Itinerary>(std::move(note));
    }
  }
}

void Planners::aim_groups(const std::vector<Load>& loads, std::span<const double> shares) {
  if (!planner_ || loads.empty()) return;
  std::vector<double> sums;
  for (std::size_t at = 1; at < starts_.size(); ++at)
    sums.push_back(std::reduce(shares.data() + starts_[at - 1], shares.data() + starts_[at]));
  planner_->groups.aim(grid_.bounds, loads, sums, Cuts::Axes::kStay);
}

Planners::State Planners::state() const {
  State state{itinerary_, jumps_};
  if (!planner_) return state;
  state.planner = planner_->known;
  to_one_unit(grid_, state.planner->reports);
  state.planner->groups = planner_->groups.state();
  state.planner->teams = planner_->teams.state();
  return state;
}

void Planners::restore(State state) {
  itinerary_ = std::move(state.itinerary);
  jumps_ = state.jumps;
  if (!state.planner) return;
  planner_.value().groups.restore(std::exchange(state.planner->groups, {}));
  planner_->teams.restore(std::exchange(state.planner->teams, {}));
  planner_->known = std::move(*state.planner);
}

}  // namespace polder::stencil
