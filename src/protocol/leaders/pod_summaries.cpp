#include "protocol/leaders/pod_summaries.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "protocol/leaders/pod_tree.hpp"
#include "protocol/membership/ring.hpp"

namespace polder {
namespace {

// News that cannot wait for a heartbeat still waits this long, so that a burst travels together.
constexpr Duration kBurst = 5ms;

// With all of them, the root would dial hundreds of machines whenever leaders are late.
constexpr std::size_t kAskedInSilentPod = 3;

// Members hear of other pods once a second.
constexpr Duration kFreshness = 2500ms;

constexpr Duration kFirstGuessAtSaveCost = 10ms;

// With this interval a crash costs under 10 s, the restart included.
constexpr Duration kShortReplay = 7s;

bool is_news(const Outlook& outlook, const Outlook& before) {
  return outlook.is_urgent || outlook.floor != before.floor || before.is_urgent;
}

}  // namespace

// The leader of a ring has enough to do. Positions travel up, and the root names lines by them.
std::size_t beats_between_bulletins(const PodView& sender, bool is_down) {
  if (!has_ring(sender)) return 1;
  return is_down ? 5 : 2;
}

PodSummaries::PodSummaries(Context& context, Pod pod)
    : context_(context),
      pod_(pod),
      neighbours_(tree_neighbours(pod, context.settings.shape)),
      crash_rate_(context.now, context.settings.expected_crash_gap) {
  keep(with_watched(surroundings(pod_, context.settings.shape)));
}

// So any machine can show the status of the pods whose views it is told of.
std::set<Pod> PodSummaries::with_watched(std::set<Pod> pods) const {
  for (const Pod pod : context_.directory.watched()) pods.insert(pod);
  return pods;
}

void PodSummaries::keep(const std::set<Pod>& pods) {
  for (const Pod pod : pods) {
    if (find(pod) != nullptr) continue;
    const Save& origin = context_.directory.origin(pod);
    summaries_.insert(std::ranges::lower_bound(summaries_, pod, {}, &Summary::pod),
                      {.pod = pod,
                       .standing = {.base = origin},
                       .spread = {origin.position, origin.position},
                       .reach = origin.position,
                       .floors = std::vector<Round>(context_.settings.shape.depth()),
                       .save_cost = kFirstGuessAtSaveCost});
  }
}

void PodSummaries::take_the_lead() {
  const Shape& shape = context_.settings.shape;
  keep(concerns_of_branch(pod_, shape));
  for (const Pod child : neighbours_) {
    if (child > pod_) concerns_[child] = with_watched(concerns_of_branch(child, shape));
  }
}

const Summary* PodSummaries::find(Pod pod) const {
  const auto found = std::ranges::lower_bound(summaries_, pod, {}, &Summary::pod);
  return found != summaries_.end() && found->pod == pod ? &*found : nullptr;
}

bool PodSummaries::is_outdated(const Summary& summary) const {
  const Roster& roster = *context_.roster;
  return roster.has(summary.pod) && roster.view(summary.pod).number > summary.edition.first;
}

bool PodSummaries::is_fresh(const Summary& summary) const {
  const auto renewed = renewed_.find(summary.pod);
  return renewed != renewed_.end() &&
         context_.now - renewed->second <= kFreshness * context_.settings.overload;
}

std::span<const Summary> PodSummaries::group(Level level) const {
  if (level == kJobLevel) return summaries_;
  const Range<Pod> pods = context_.settings.shape.pods(level, pod_);
  return {find(pods.first), pods.count};
}

std::vector<Summary> PodSummaries::with_watched_summaries(std::set<Pod> pods) const {
  std::vector<Summary> shared;
  for (const Pod pod : with_watched(std::move(pods))) shared.push_back(*find(pod));
  return shared;
}

std::vector<Summary> PodSummaries::for_members() const {
  return with_watched_summaries(surroundings(pod_, context_.settings.shape));
}

std::vector<Summary> PodSummaries::for_the_ring() const {
  return with_watched_summaries(
      {context_.roster->previous(pod_), pod_, context_.roster->next(pod_)});
}

void PodSummaries::learn(Bulletin bulletin) {
  learn(std::move(bulletin.summaries));
  if (!bulletin.outlook || bulletin.outlook->edition <= outlook_.edition) return;
  const Outlook before = std::exchange(outlook_, *bulletin.outlook);
  if (is_news(outlook_, before)) {
    has_news_for_all_ = context_.stirred = true;
  }
}

void PodSummaries::learn(std::vector<Summary> summaries) {
  for (Summary& summary : summaries) {
    if (find(summary.pod) == nullptr) continue;
    const Summary& known = *find(summary.pod);
    if (summary.edition <= known.edition) continue;
    context_.directory.hear_of(summary.pod, summary.edition.first);
    if (summary.standing != known.standing || summary.standing.condition.pressed) {
      news_.insert(summary.pod);
      context_.stirred = true;
    }
    replace(std::move(summary));
  }
}

// Everybody ends up waiting for a replay, so the crashes of the whole fleet count.
void PodSummaries::replace(Summary summary) {
  Summary& known = *std::ranges::lower_bound(summaries_, summary.pod, {}, &Summary::pod);
  if (summary.rollbacks > known.rollbacks) crash_rate_.note_crash(context_.now);
  renewed_[summary.pod] = context_.now;
  known = std::move(summary);
}

void PodSummaries::publish(Summary own) {
  const Summary& known = this->own();
  if (own.standing != known.standing ||
      (own.reach != known.reach && own.standing.condition.pressed)) {
    news_.insert(pod_);
  }
  own.edition = {context_.roster->view(pod_).number, known.edition.second + 1};
  own.rollbacks = context_.roster->view(pod_).rollbacks;
  replace(std::move(own));
}

bool PodSummaries::concerns(Pod pod, Pod neighbour) const {
  if (neighbour < pod_) return is_in_branch(pod, pod_);
  return concerns_.at(neighbour).contains(pod) && !is_in_branch(pod, neighbour);
}

void PodSummaries::send(Pod to) {
  Bulletin bulletin{{}, context_.decisions};
  const bool is_child = to > pod_;
  for (const Summary& summary : summaries_) {
    if (concerns(summary.pod, to)) bulletin.summaries.push_back(summary);
  }
  if (is_child) bulletin.outlook = outlook();
  context_.post.send(context_.roster->leader(to), std::move(bulletin));
}

bool PodSummaries::sees_all(Level level) const { return level != kJobLevel || pod_ == Pod{0}; }

Outlook PodSummaries::outlook() const {
  if (!sees_all()) return outlook_;
  const auto is_pressed = [](const Summary& pod) {
    return pod.standing.condition.pressed.has_value();
  };
  return {.edition = own().edition,
          .floor = floor(kJobLevel),
          .permit = permit(kJobLevel),
          .dropped = dropped(kJobLevel),
          .any_log_full = is_any_log_full(),
          .is_urgent = std::ranges::any_of(summaries_, is_pressed),
          .save_interval = save_interval()};
}

// A pod that is silent as a whole has nobody left to report it, so its neighbours in the tree ask.
void PodSummaries::check_neighbour(Pod pod) {
  const Duration gap = kHeartbeat * beats_between_bulletins(context_.roster->view(pod), pod < pod_);
  const bool heard = context_.post.heard_within(context_.roster->leader(pod).id, gap + kHeartbeat);
  if (silences_[pod].held(context_.now, !heard) < 3 * kHeartbeat) return;
  std::vector<Member> machines = machines_of(context_.roster->view(pod));
  std::erase_if(machines, [&](const Member& m) { return context_.post.is_gone(m.id); });
  for (const Member& machine : machines | std::views::take(kAskedInSilentPod))
    context_.post.ask(machine, Pulse{});
  if (machines.empty()) {
    context_.conclude(Outcome::kHalted, fmt::format("pod {} lost all its machines", index(pod)));
  }
}

void PodSummaries::circulate() {
  JobDecisions decisions = context_.decisions;
  decisions.printed = circulated_.printed;  // it moves with every round, and can wait
  decisions.redone = circulated_.redone;
  decisions.shown_causes = circulated_.shown_causes;
  decisions.last_line = circulated_.last_line;
  decisions.printed_bytes = circulated_.printed_bytes;
  const bool redirected = decisions != circulated_;
  const bool beat = heartbeat_.allows(context_.now, kHeartbeat);
  const bool has_news = has_news_for_all_ || !news_.empty();
  if (!beat && !((has_news || redirected) && hurrying_.allows(context_.now, kBurst))) return;
  // Any pod's news may have moved the outlook.
  const Outlook before = std::exchange(circulated_outlook_, outlook());
  const bool is_for_all =
      has_news_for_all_ || (has_news && (!has_ring(context_.roster->view(pod_)) ||
                                         is_news(circulated_outlook_, before)));
  beats_ += beat ? 1 : 0;
  for (const Pod pod : neighbours_) {
    if (beat) check_neighbour(pod);
    const bool is_down = pod > pod_;
    const std::size_t beats = beats_between_bulletins(context_.roster->view(pod_), is_down);
    const bool is_due = beat && (beats_ + index(pod)) % beats == 0;
    const auto concerns_it = [&](Pod source) { return concerns(source, pod); };
    if (is_due || redirected || (is_down && is_for_all) || std::ranges::any_of(news_, concerns_it))
      send(pod);
  }
  circulated_ = context_.decisions;
  has_news_for_all_ = false;
  news_.clear();
}

bool PodSummaries::is_any_log_full() const {
  if (!sees_all()) return outlook_.any_log_full;
  return std::ranges::any_of(summaries_,
                             [](const Summary& pod) { return pod.standing.condition.full; });
}

Round PodSummaries::floor(Level level) const {
  if (!sees_all(level)) return outlook_.floor;
  // Within a pod all roll back together, and unprotected pods never do.
  const bool replays = context_.settings.protect && level != context_.settings.shape.pod_level();
  Round floor = level == kJobLevel ? context_.decisions.printed : Round{~std::uint64_t{0}};
  for (const Summary& pod : group(level)) {
    const Position& position = replays ? pod.standing.base.position : pod.spread.slowest;
    floor = std::min(floor, position[level].passed);
  }
  return floor;
}

Round PodSummaries::dropped(Level level) const {
  Round dropped = sees_all(level) ? Round{} : outlook_.dropped;
  for (const Summary& pod : group(level)) dropped = std::max(dropped, pod.floors.at(index(level)));
  return dropped;
}

Round PodSummaries::permit(Level level) const {
  if (!sees_all(level)) return outlook_.permit;
  if (!context_.settings.protect) return floor(level) + 1;
  std::pair<Round, Round> lowest{Round{~std::uint64_t{0}}, {}};
  for (const Summary& pod : group(level)) {
    lowest = std::min(lowest, {pod.standing.base.position[level].passed, pod.reach[level].sent});
  }
  return lowest.second;
}

// The pod that a save holds up the longest holds up all the others.
Duration PodSummaries::save_cost() const {
  return std::ranges::max_element(summaries_, {}, &Summary::save_cost)->save_cost;
}

Duration interval_between_saves(Duration cost, Duration crash_gap) {
  const auto best = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::sqrt(2 * seconds(cost) * seconds(crash_gap))));
  const Duration shortened = std::max(kShortReplay, best * 3 / 4);
  return std::clamp<Duration>(std::min(best, shortened), 500ms, 300s);
}

Duration PodSummaries::save_interval() const {
  if (!sees_all() && outlook_.save_interval) return *outlook_.save_interval;
  return interval_between_saves(save_cost(), crash_rate_.gap(context_.now));
}

}  // namespace polder
