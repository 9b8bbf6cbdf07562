#include "protocol/board.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace polder {
namespace {

constexpr std::size_t kFanOut = 8;

// News that cannot wait for a heartbeat still waits this long, so that a burst travels together.
constexpr Duration kBurst = 5ms;
constexpr Duration kFirstGuessAtSaveCost = 10ms;

// With this interval a crash costs under 10 s, the restart included. The optimum is flat, so that
// is worth having even at a third of the best interval, which loses two thirds more time in all.
constexpr Duration kShortReplay = 4500ms;
constexpr int kMostShortening = 3;

Pod parent_of(Pod pod) { return static_cast<Pod>((index(pod) - 1) / kFanOut); }

bool is_within(Pod pod, Pod ancestor) {
  while (pod > ancestor) pod = parent_of(pod);
  return pod == ancestor;
}

}  // namespace

std::vector<Pod> tree_neighbours(Pod pod, const Seating& seating) {
  std::vector<Pod> neighbours;
  if (pod != Pod{0}) neighbours.push_back(parent_of(pod));
  for (const Pod child : Range<Pod>{static_cast<Pod>(index(pod) * kFanOut + 1), kFanOut}) {
    if (seating.pods().contains(child)) neighbours.push_back(child);
  }
  return neighbours;
}

std::set<Pod> surroundings(Pod pod, const Context& context) {
  std::set<Pod> pods{context.roster->previous(pod), pod, context.roster->next(pod)};
  for (const Pod neighbour : tree_neighbours(pod, context.seating)) pods.insert(neighbour);
  return pods;
}

Board::Board(Context& context, Pod pod)
    : context_(context),
      pod_(pod),
      neighbours_(tree_neighbours(pod, context.seating)),
      run_began_(context.now) {
  for (const Pod other : context.seating.pods()) {
    const Save& origin = context.directory.origin(other);
    summaries_.push_back({.pod = other,
                          .standing = {.base = origin},
                          .spread = {origin.position, origin.position},
                          .reach = origin.position,
                          .floors = std::vector<Round>(context.settings.shape.depth()),
                          .save_cost = kFirstGuessAtSaveCost});
  }
}

std::span<const Summary> Board::group(Level level) const {
  const Range<Pod> pods = context_.settings.shape.pods(level, pod_);
  return std::span(summaries_).subspan(index(pods.first), pods.count);
}

void Board::learn(std::vector<Summary> summaries) {
  for (Summary& summary : summaries) {
    Summary& known = summaries_.at(index(summary.pod));
    if (summary.edition <= known.edition) continue;
    context_.directory.hear_of(summary.pod, summary.edition.first);
    if (summary.standing != known.standing || summary.standing.condition.pressed) {
      news_ = context_.stirred = true;
      news_from_below_ = news_from_below_ || is_within(summary.pod, pod_);
    }
    run_began_ = std::min(run_began_, context_.now - summary.run_age);
    known = std::move(summary);
  }
}

void Board::publish(Summary own) {
  const Summary& known = this->own();
  if (own.standing != known.standing ||
      (own.reach != known.reach && own.standing.condition.pressed)) {
    news_ = news_from_below_ = true;
  }
  own.edition = {context_.roster->view(pod_).number, known.edition.second + 1};
  own.rollbacks = context_.roster->view(pod_).rollbacks;
  own.run_age = context_.now - run_began_;
  summaries_.at(index(pod_)) = std::move(own);
}

void Board::send(Pod to) {
  Bulletin bulletin{{}, context_.directions};
  for (const Summary& summary : summaries_) {
    const bool wanted = to < pod_ ? is_within(summary.pod, pod_) : !is_within(summary.pod, to);
    if (wanted) bulletin.summaries.push_back(summary);
  }
  context_.post.send(context_.roster->leader(to), std::move(bulletin));
}

// A pod that is silent as a whole has nobody left to report it, so its neighbours in the tree ask.
void Board::check_neighbour(Pod pod) {
  const bool heard = context_.post.heard_within(context_.roster->leader(pod).id, 2 * kHeartbeat);
  if (silences_[pod].held(context_.now, !heard) < 3 * kHeartbeat) return;
  const std::vector<Member> machines = machines_of(context_.roster->view(pod));
  for (const Member& machine : machines) context_.post.ask(machine, Pulse{});
  if (std::ranges::all_of(machines, [&](const Member& m) { return context_.post.is_gone(m.id); })) {
    context_.conclude(Outcome::kHalted, fmt::format("pod {} lost all its machines", index(pod)));
  }
}

void Board::circulate() {
  Directions directions = context_.directions;
  directions.printed = circulated_.printed;  // it moves with every round, and can wait
  const bool redirected = directions != circulated_;
  const bool beat = heartbeat_.allows(context_.now, kHeartbeat);
  if (!beat && !((news_ || redirected) && hurrying_.allows(context_.now, kBurst))) return;
  for (const Pod pod : neighbours_) {
    if (beat) check_neighbour(pod);
    if (beat || redirected || pod > pod_ || news_from_below_) send(pod);
  }
  circulated_ = context_.directions;
  news_ = news_from_below_ = false;
}

bool Board::is_any_log_full() const {
  return std::ranges::any_of(summaries_,
                             [](const Summary& pod) { return pod.standing.condition.full; });
}

Round Board::floor(Level level) const {
  // Within a pod all roll back together, and unprotected pods never do.
  const bool replays = context_.settings.protect && level != context_.settings.shape.pod_level();
  Round floor = level == kJobLevel ? context_.directions.printed : Round{~std::uint64_t{0}};
  for (const Summary& pod : group(level)) {
    const Position& position = replays ? pod.standing.base.position : pod.spread.slowest;
    floor = std::min(floor, position[level].passed);
  }
  return floor;
}

Round Board::permit(Level level) const {
  if (!context_.settings.protect) return floor(level) + 1;
  std::pair<Round, Round> lowest{Round{~std::uint64_t{0}}, {}};
  for (const Summary& pod : group(level)) {
    lowest = std::min(lowest, {pod.standing.base.position[level].passed, pod.reach[level].sent});
  }
  return lowest.second;
}

Duration Board::save_cost() const {
  Duration sum{};
  for (const Summary& pod : summaries_) sum += pod.save_cost;
  return sum / summaries_.size();
}

// Everybody ends up waiting for a replay, so the crashes of the whole fleet count.
Duration Board::save_interval() const {
  double crashes = 1;
  for (const Summary& pod : summaries_) crashes += pod.rollbacks;
  const Duration observed = context_.settings.expected_crash_gap + (context_.now - run_began_);
  const std::chrono::duration<double> best(
      std::sqrt(2 * seconds(save_cost()) * seconds(observed) / crashes));
  if (best > kShortReplay && best < kMostShortening * kShortReplay) return kShortReplay;
  return std::clamp<Duration>(std::chrono::duration_cast<Duration>(best), 500ms, 300s);
}

}  // namespace polder
