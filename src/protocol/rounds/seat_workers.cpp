#include "protocol/rounds/seat_workers.hpp"

#include <algorithm>
#include "model/codec.hpp"

namespace polder {
namespace {

// How many rounds a seat may pass ahead of the slowest in its pod.
constexpr std::size_t kMaxLead = 16384;

// Three supersteps, of two rounds each.
constexpr std::uint64_t kReserveRounds = 6;

// So many are not worth a save, however small the state.
constexpr std::uint64_t kFewPublishedBytes = std::uint64_t{16} << 20;

}  // namespace

SeatWorkers::SeatWorkers(Context& context, PublicationStore& publication_store,
                         LogSpiller& log_spiller, Seat seat)
    : context_(context),
      publication_store_(publication_store),
      log_spiller_(log_spiller),
      seat_(seat),
      ranks_(context.seating.ranks(seat)),
      outer_levels_{kJobLevel, context.settings.shape.depth() - 1} {
  for (const Level level : context.settings.shape.levels()) {
    exchanges_.push_back(std::make_unique<Exchange>(context, publication_store, seat, level));
  }
}

void SeatWorkers::stop() {
  for (std::size_t at = 0; at < workers_.size(); ++at) {
    if (!workers_[at].ended) context_.emit(effect::StopWorker{ranks_.first + at});
  }
  workers_.clear();
  ordered_.clear();
  forming_.clear();
  taken_.clear();
  room_is_known_ = false;
  for (const Level level : outer_levels_) exchange(level).stop();
  exchanges_.back() = std::make_unique<Exchange>(context_, publication_store_, seat_,
                                                 context_.settings.shape.pod_level());
}

void SeatWorkers::start(Image image, const Orders& orders, ObservedByRank observed) {
  const Settings& settings = context_.settings;
  const std::vector<Rank> seat_starts = context_.seating.first_ranks();
  for (const Rank rank : ranks_) {
    to_worker::Start start{.shape = settings.shape, .rank = rank, .crowded = settings.crowded};
    start.edition = edition_of(context_.plan->fingerprint);
    start.printed = context_.plan->printed;
    start.seat_starts = start.first_seat_starts = seat_starts;
    if (settings.protect) start.save_every = settings.save_every;
    start.keeps_observed = settings.protect;
    start.observed = std::move(observed[rank]);
    if (!image.states.empty()) start.state = std::move(image.states.at(rank));
    context_.emit(effect::StartWorker{rank});
    context_.emit(effect::TellWorker{rank, std::move(start)});
    workers_.push_back({image.save.position});
  }
  for (const Level level : settings.shape.levels()) {
    for (auto& [round, publication] : image.publications[level]) {
      if (round < exchange(level).floor()) continue;  // trimmed since the save
      publication_store_.publish(seat_, level, round, std::move(publication));
    }
    exchange(level).start(image.save.position[level], orders.limits.at(index(level)).horizon,
                          std::move(image.logs[level]));
  }
  log_fits_ = false;
  obey(orders);
}

void SeatWorkers::tell_all(const ToWorker& message) {
  for (const Rank rank : ranks_) {
    if (!workers_[ranks_.offset(rank)].done) context_.emit(effect::TellWorker{rank, message});
  }
}

void SeatWorkers::order_save(to_worker::SaveAt order) {
  if (order.point.superstep <= spread().slowest[order.point.level].superstep) return;
  if (ordered_.insert(order).second) tell_all(order);
}

void SeatWorkers::obey(const Orders& orders) {
  for (const Level level : context_.settings.shape.levels()) {
    exchange(level).trim(orders.limits.at(index(level)).floor);
  }
  if (!is_started()) return;
  if (const std::optional<SavePoint> point = orders.standing.save_at) {
    // A line makes the pod's own save needless, unless ranks are to move there.
    const to_worker::SaveAt order{*point, !orders.standing.park_at.contains(*point)};
    std::erase_if(ordered_,
                  [&](const auto& old) { return old.is_periodic && old.point != *point; });
    // An order that crossed the news of a line is cancelled by it, as an earlier one would be.
    if (order.is_periodic && awaits_line(orders.standing)) ordered_.insert(order);
    order_save(order);
  }
  for (const SavePoint point : orders.standing.relief_at) order_save({point});
  order_save({{kJobLevel, context_.decisions.next_line.superstep}});
  order_save({{kJobLevel, context_.decisions.storing}});

  const Position slowest = spread().slowest;
  const auto is_behind = [&](SavePoint point) {
    return point.superstep < slowest[point.level].superstep;
  };
  std::erase_if(ordered_, [&](const auto& order) { return is_behind(order.point); });
  std::erase_if(forming_, [&](const auto& entry) { return is_behind(entry.first); });
  std::erase_if(taken_, [&](const Save& save) {
    return save.position.ordinal() < orders.standing.base.position.ordinal() ||
           save.point == orders.standing.torn;
  });
  if (context_.settings.protect && !room_is_known_) tell_of_room(orders.standing);
}

// A worker has saved the line that is named, and it does not count yet.
bool SeatWorkers::awaits_line(const Orders::Standing& orders) const {
  const SavePoint line{kJobLevel, context_.decisions.next_line.superstep};
  return orders.base.position[kJobLevel].superstep < line.superstep &&
         (forming_.contains(line) || std::ranges::count(taken_, line, &Save::point) > 0);
}

void SeatWorkers::tell_of_room(const Orders::Standing& orders) {
  // The program's start takes no memory, so the first save may have its place.
  const bool at_start = orders.base.point.superstep == Superstep{};
  const Save& held = at_start && !taken_.empty() ? taken_.front() : orders.base;
  const auto is_newer = [&](const Save& save) { return ordinal(save) > ordinal(held); };
  if (!forming_.empty() || std::ranges::any_of(taken_, is_newer) ||
      std::ranges::any_of(orders.stock, is_newer, &Stock::save)) {
    return;
  }
  room_is_known_ = true;
  tell_all(to_worker::RoomToSave{});
}

std::optional<Image> SeatWorkers::take(Rank rank, FromWorker message) {
  Worker& worker = workers_.at(ranks_.offset(rank));
  if (auto* part = std::get_if<from_worker::Send>(&message)) {
    for (const Rank sender : Range<Rank>{rank, 1 + part->followers}) {
      workers_.at(ranks_.offset(sender)).position = part->position;
    }
    part->tally.claim.rank = rank;
    if (outer_levels_.contains(part->level)) log_fits_ = false;
    exchange(part->level).take(std::move(*part));
  } else if (auto* saved = std::get_if<from_worker::Saved>(&message)) {
    worker.position = saved->position;
    return collect(rank, std::move(*saved));
  } else if (const auto* done = std::get_if<from_worker::Done>(&message)) {
    worker = {done->position, true};
  } else if (auto* ahead = std::get_if<from_worker::Ahead>(&message)) {
    worker.ahead = std::move(ahead->position);
  } else if (const auto* fail = std::get_if<from_worker::Fail>(&message)) {
    context_.conclude(Outcome::kFailed, fail->message);
  }
  return std::nullopt;
}

std::optional<Image> SeatWorkers::collect(Rank rank, from_worker::Saved saved) {
  room_is_known_ = false;
  Image& forming = forming_[saved.point];
  stall_ = forming.states.empty() ? saved.stall : std::max(stall_, saved.stall);
  forming.save = {saved.point, std::move(saved.position)};
  forming.states[rank] = std::move(saved.state);
  if (forming.states.size() < ranks_.count) return std::nullopt;

  Image image = std::move(forming_.extract(saved.point).mapped());
  state_bytes_ = size_of(encode(image).attachments);
  attach_logs(image);
  taken_.push_back(image.save);
  save_bytes_ = size_of(encode(image).attachments);
  return image;
}

// A line needs no log: it counts only when every pod has it, and then nobody replays across it.
void SeatWorkers::attach_logs(Image& image) const {
  for (const Level level : context_.settings.shape.levels()) {
    const Progress& progress = image.save.position[level];
    const bool logged = !is_line(image.save) && outer_levels_.contains(level);
    if (logged) image.logs[level] = exchange(level).log_through(progress.sent);
    image.publications[level] =
        publication_store_.collect(seat_, level, logged ? Round{} : progress.passed, progress.sent);
  }
}

std::optional<Image> SeatWorkers::detach(Image line) const {
  if (!is_started() || spread().slowest.ordinal() < line.save.position.ordinal())
    return std::nullopt;
  line.save = detached(line.save);
  // The publication store has let go of those within the pod.
  auto publications = std::exchange(line.publications, {});
  attach_logs(line);
  for (auto& [level, rounds] : publications) line.publications[level].merge(rounds);
  return line;
}

bool SeatWorkers::keeps_others_waiting() const {
  return is_started() && std::ranges::any_of(exchanges_, &Exchange::is_behind);
}

bool SeatWorkers::waits() const {
  for (const Level level : outer_levels_) {
    if (exchange(level).outstanding()) return true;
  }
  return !is_started();
}

std::optional<Position> SeatWorkers::note_end(const input::WorkerEnded& ended) {
  Worker& worker = workers_.at(ranks_.offset(ended.rank));
  worker.ended = true;
  worker.done = worker.done && ended.success;
  return worker.done ? std::nullopt : std::optional(worker.furthest());
}

// A fixed interval is a promise, so workers may not outrun their saves. Only job-level rounds wait
// for a line, because that depends on other pods.
bool SeatWorkers::waits_for_saves(Level level, const Orders& orders) const {
  const Position& position = workers_.front().position;
  for (const auto& [fixed, interval] : context_.settings.save_every) {
    if (!context_.settings.protect || (fixed == kJobLevel && level != kJobLevel)) continue;
    const Superstep counted = fixed == kJobLevel ? context_.decisions.storing
                                                 : orders.standing.base.position[fixed].superstep;
    if (position[fixed].superstep >= counted + 2 * interval) return true;
  }
  // A line on top of a pod save that is still being copied would be a third save in memory.
  const bool ends_in_line =
      level == kJobLevel && position[level].superstep + 1 == context_.decisions.next_line.superstep;
  return std::ranges::any_of(taken_, [&](const Save& save) {
    return orders.standing.park_at.contains(save.point) ||
           (ends_in_line && save.point == orders.standing.save_at);
  });
}

bool SeatWorkers::waits_for_room(Level level, Round round, const Orders& orders) const {
  if (!outer_levels_.contains(level)) return round > exchange(level).floor() + kMaxLead;
  const Orders::Limits& limits = orders.limits.at(index(level));
  if (round < limits.horizon || !exchange(level).logs_before(round)) return false;
  const bool full = log_bytes() > log_limit();
  // While any log is full, the job goes on only toward a line, so that no pod can miss that line.
  const bool aimless =
      level == kJobLevel && context_.settings.protect &&
      workers_.front().position[level].superstep >= context_.decisions.next_line.superstep;
  return (full && round > limits.permit) || (aimless && (full || orders.standing.any_log_full));
}

void SeatWorkers::deliver(const Orders& orders) {
  if (publication_store_.has_arrivals(seat_)) fit_log_in_memory();
  for (const Level level : context_.settings.shape.levels()) {
    Exchange& rounds = exchange(level);
    rounds.release_mirrored_counts();
    const std::optional<Round> round = rounds.outstanding();
    if (!round || waits_for_saves(level, orders) || waits_for_room(level, *round, orders)) continue;
    if (!outer_levels_.contains(level) || fit_log_in_memory()) rounds.deliver_if_ready();
  }
}

void SeatWorkers::chase() {
  for (const auto& rounds : exchanges_) rounds->chase();
}

Spread SeatWorkers::spread() const {
  const auto slowest = std::ranges::min_element(
      workers_, {}, [](const Worker& worker) { return worker.position.ordinal(); });
  const auto fastest = std::ranges::max_element(
      workers_, {}, [](const Worker& worker) { return worker.furthest().ordinal(); });
  return {slowest->position, fastest->furthest()};
}

std::uint64_t SeatWorkers::log_bytes() const {
  std::uint64_t bytes = 0;
  for (const Level level : outer_levels_) bytes += exchange(level).log_bytes();
  return bytes;
}

// Publications that a replay has yet to reach are not in `log_bytes`.
bool SeatWorkers::may_be_over_budget() const {
  if (!context_.settings.protect) return false;
  for (const Level level : outer_levels_) {
    if (publication_store_.has_later_than(seat_, level, exchange(level).last_logged())) return true;
  }
  return log_bytes() > context_.settings.log_budget_bytes;
}

Blob SeatWorkers::logged_pieces(PublicationStore::Arrivals arrivals) const {
  Blob pieces = publication_store_.superseded_pieces(seat_, arrivals);
  for (const Level level : outer_levels_) {
    std::ranges::move(exchange(level).logged_pieces(), std::back_inserter(pieces));
  }
  return pieces;
}

std::uint64_t SeatWorkers::log_memory_bytes() const {
  return may_be_over_budget() ? bytes_in_memory(logged_pieces(PublicationStore::Arrivals::kLeftOut))
                              : log_bytes();
}

// Workers have one round out at each level, so if none is delivered until the log fits, it passes
// its budget by no more than those. Arrivals join it only when they fit too.
bool SeatWorkers::fit_log_in_memory() {
  if (!publication_store_.has_arrivals(seat_) && (log_fits_ || !may_be_over_budget())) return true;
  if (log_spiller_.is_busy(seat_)) return false;
  std::uint64_t room = context_.settings.log_budget_bytes;
  for (const Level level : outer_levels_)
    room -= std::min(room, exchange(level).bookkeeping_bytes());
  log_fits_ =
      log_spiller_.make_room(seat_, logged_pieces(PublicationStore::Arrivals::kIncluded), room);
  if (log_fits_) publication_store_.admit_arrivals(seat_);
  return log_fits_;
}

void SeatWorkers::replace_pieces(const Replacer& replace) {
  for (const Level level : outer_levels_) exchange(level).replace_pieces(replace);
}

// A full log still grows until the pods reach a place to save, so it is full before its budget.
std::uint64_t SeatWorkers::log_limit() const {
  std::uint64_t rounds = 0;
  for (const Level level : outer_levels_) rounds += exchange(level).largest_entry_bytes();
  const std::uint64_t budget = context_.settings.log_budget_bytes;
  return budget - std::min(kReserveRounds * rounds, budget * 3 / 4);
}

// The partner has the publications too, and a save shares their pages. So once they are larger than
// a save, that frees more memory than it copies.
bool SeatWorkers::has_outgrown_its_state() const {
  if (!context_.settings.protect || !context_.settings.save_every.empty()) return false;
  std::uint64_t published = 0;
  std::uint64_t state = std::max(kFewPublishedBytes, state_bytes_);
  for (const Level level : outer_levels_) {
    published += exchange(level).published_bytes();
    state = std::max(state, exchange(level).largest_entry_bytes());
  }
  return published > state;
}

Condition SeatWorkers::condition() const {
  Condition condition{.stored = context_.decisions.storing};
  condition.done = is_started() && std::ranges::all_of(workers_, [](const Worker& worker) {
                     return worker.done && worker.ended;
                   });
  condition.full = log_bytes() > log_limit();
  if (log_bytes() > log_limit() / 2 || has_outgrown_its_state()) {
    condition.pressed = kJobLevel;
    for (const Level level : outer_levels_) {
      if (exchange(level).log_bytes() > exchange(*condition.pressed).log_bytes()) {
        condition.pressed = level;
      }
    }
  }
  return condition;
}

}  // namespace polder
