#include "protocol/rounds/seat_workers.hpp"

#include <algorithm>

#include "model/spaces.hpp"
#include "protocol/circumstances.hpp"

#include "protocol/observations/trace_entries.hpp"

namespace polder {

SeatWorkers::SeatWorkers(Context& context, PublicationStore& publication_store,
                         LogSpiller& log_spiller, Seat seat)
    : context_(context),
      ranks_(context.seating.ranks(seat)),
      log_(context, publication_store, log_spiller, seat) {}

void SeatWorkers::stop() {
  for (std::size_t at = 0; at < workers_.size(); ++at) {
    if (!workers_[at].ended) context_.emit(effect::StopWorker{ranks_.first + at});
  }
  workers_.clear();
  set_aside_.reset();
  changed_files_at_.reset();
  saves_.stop();
  log_.stop();
}

void SeatWorkers::start(Image image, const Orders& orders, ObservedByRank observed) {
  const Settings& settings = context_.settings;
  const std::vector<Rank> seat_starts = context_.seating.first_ranks();
  const std::vector<Rank> first_seat_starts =
      Seating(settings.shape, context_.plan->first_seat_count).first_ranks();
  const auto circumstances = circumstances_of(*context_.plan, settings, orders.standing.view);
  const Traces traces = traces_among(context_.plan->entries);
  for (const Rank rank : ranks_) {
    to_worker::Start start{.shape = settings.shape, .rank = rank, .crowded = settings.crowded};
    start.job = index(context_.plan->job);
    start.edition = edition_of(context_.plan->fingerprint);
    start.circumstances = circumstances;
    start.seat_starts = seat_starts;
    start.first_seat_starts = first_seat_starts;
    if (settings.protect) start.save_every = settings.save_every;
    start.is_rollback = context_.roster->view(settings.shape.pod_of(rank)).number > ViewNumber{};
    start.keeps_observed = settings.protect;
    start.observed = std::move(observed[rank]);
    if (!traces.empty())  // the worker takes these off again, and never replays them
      start.observed.push_back(
          {.value = to_blob(bytes_in(as_observed_value(traces))), .is_derived = true});
    if (!image.states.empty()) start.state = std::move(image.states.at(rank));
    context_.emit(effect::StartWorker{rank});
    context_.emit(effect::TellWorker{rank, std::move(start)});
    workers_.push_back({image.save.position});
  }
  started_at_ = image.save.position.ordinal();
  log_.start(std::move(image), orders);
  obey(orders);
}

// The reader starts again too. Its owner would otherwise replay unread, and outlast a second crash.
// But what is read of a stencil's field is kept as an observed value.
void SeatWorkers::note_read(const Lookup& lookup) {
  if (lookup.level == context_.settings.shape.pod_level() &&
      kind_of(lookup.space) != SpaceKind::kField)
    log_.in_pod().note_unrepeatable(lookup.round + 1);
}

// What a program writes before its first loop, it writes after any rollback, however recent the
// save.
bool SeatWorkers::note_change(const input::FileChanged& change) {
  if (workers_.empty()) return false;
  const std::uint64_t ordinal = spread().slowest.ordinal();
  if (!change.follows_a_loop && ordinal == started_at_) return false;
  changed_files_at_ = ordinal;
  return log_.in_pod().is_behind();
}

bool SeatWorkers::has_changed_files_since(const Save& save) const {
  return changed_files_at_ >= save.position.ordinal();
}

void SeatWorkers::suspend(std::vector<input::WorkerSaid> unheard) {
  set_aside_ = std::move(unheard);
  log_.in_pod().note_mates_start_again();
}

// Workers that have sent nothing since the save lose next to nothing, and may have been read from.
// Those that have started from a later save never sent the rounds in between.
bool SeatWorkers::can_outlast_rollback_to(const Save& save) const {
  const auto is_beyond = [&](const Worker& worker) {
    return !worker.ended && worker.position[kJobLevel].sent > save.position[kJobLevel].sent;
  };
  return !workers_.empty() && started_at_ <= save.position.ordinal() &&
         log_.in_pod().can_repeat_after(save.position.levels.back().passed) &&
         std::ranges::all_of(workers_, is_beyond);
}

void SeatWorkers::tell_all(const ToWorker& message) {
  for (const Rank rank : ranks_) {
    if (!workers_[ranks_.offset(rank)].done) context_.emit(effect::TellWorker{rank, message});
  }
}

void SeatWorkers::obey(const Orders& orders) {
  log_.trim(orders);
  if (!is_started()) return;
  for (const ToWorker& message : saves_.follow(orders.standing, spread().slowest))
    tell_all(message);
}

std::optional<Image> SeatWorkers::take(Rank rank, FromWorker message) {
  Worker& worker = workers_.at(ranks_.offset(rank));
  if (auto* part = std::get_if<from_worker::Send>(&message)) {
    for (const Rank sender : Range<Rank>{rank, 1 + part->followers}) {
      workers_.at(ranks_.offset(sender)).position = part->position;
    }
    part->tally.claim.rank = rank;
    log_.take(std::move(*part));
  } else if (auto* saved = std::get_if<from_worker::Saved>(&message)) {
    worker.position = saved->position;
    std::optional<Image> image = saves_.collect(rank, std::move(*saved));
    if (image) log_.note_state(*image);
    return image;
  } else if (const auto* done = std::get_if<from_worker::Done>(&message)) {
    worker = {done->position, true};
  } else if (auto* ahead = std::get_if<from_worker::Ahead>(&message)) {
    worker.ahead = std::move(ahead->position);
  } else if (std::holds_alternative<from_worker::AwaitsCommand>(message)) {
    ++signs_of_life_;
  } else if (const auto* fail = std::get_if<from_worker::Fail>(&message)) {
    context_.conclude_failed(*fail);
  }
  return std::nullopt;
}

std::optional<Image> SeatWorkers::detach(Image line) const {
  if (!is_started() || spread().slowest.ordinal() < line.save.position.ordinal())
    return std::nullopt;
  line.save = detached(line.save);
  // The publication store has let go of those within the pod.
  auto publications = std::exchange(line.publications, {});
  log_.attach_to(line);
  for (auto& [level, rounds] : publications) line.publications[level].merge(rounds);
  return line;
}

std::optional<Position> SeatWorkers::note_end(const input::WorkerEnded& ended) {
  Worker& worker = workers_.at(ranks_.offset(ended.rank));
  worker.ended = true;
  worker.done = worker.done && ended.success;
  return worker.done ? std::nullopt : std::optional(worker.furthest());
}

void SeatWorkers::deliver(const Orders& orders) {
  log_.admit_arrivals();
  for (const Level level : context_.settings.shape.levels()) {
    Exchange& rounds = exchange(level);
    rounds.release_mirrored_counts();
    const std::optional<Round> round = rounds.outstanding();
    if (!round) continue;
    const Position& position = workers_.front().position;
    const bool is_held_back = saves_.holds_back(level, position, orders.standing) ||
                              log_.holds_back(level, *round, position[level].superstep, orders);
    if (!is_held_back && log_.admits_delivery(level)) rounds.deliver_if_ready();
  }
}

void SeatWorkers::chase() {
  for (const Level level : context_.settings.shape.levels()) exchange(level).chase();
}

Spread SeatWorkers::spread() const {
  const auto slowest = std::ranges::min_element(
      workers_, {}, [](const Worker& worker) { return worker.position.ordinal(); });
  const auto fastest = std::ranges::max_element(
      workers_, {}, [](const Worker& worker) { return worker.furthest().ordinal(); });
  return {slowest->position, fastest->furthest()};
}

Condition SeatWorkers::condition() const {
  Condition condition{.stored = context_.decisions.storing};
  condition.done = is_started() && std::ranges::all_of(workers_, [](const Worker& worker) {
                     return worker.done && worker.ended;
                   });
  condition.full = log_.is_full();
  condition.pressed = log_.pressed_level();
  return condition;
}

}  // namespace polder
