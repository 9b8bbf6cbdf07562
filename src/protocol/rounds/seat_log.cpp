#include "protocol/rounds/seat_log.hpp"

#include <algorithm>

#include "model/codec.hpp"

namespace polder {
namespace {

// How many rounds a seat may pass ahead of the slowest in its pod.
constexpr std::size_t kMaxLead = 16384;
// What it has sent meanwhile may take half the budget, or this much. So many rounds are not
// counted, since mates that keep pace may still be reading them.
constexpr std::uint64_t kLeastLeadBytes = std::uint64_t{24} << 20;
constexpr std::uint64_t kFreeLead = 3;

// Three supersteps, of two rounds each.
constexpr std::uint64_t kReserveRounds = 6;

// So many are not worth a save, however small the state.
constexpr std::uint64_t kFewPublishedBytes = std::uint64_t{16} << 20;

}  // namespace

SeatLog::SeatLog(Context& context, PublicationStore& publication_store, LogSpiller& log_spiller,
                 Seat seat)
    : context_(context),
      publication_store_(publication_store),
      log_spiller_(log_spiller),
      seat_(seat),
      outer_levels_{kJobLevel, context.settings.shape.depth() - 1} {
  for (const Level level : context.settings.shape.levels()) {
    exchanges_.push_back(std::make_unique<Exchange>(context, publication_store, seat, level));
  }
}

void SeatLog::stop() {
  for (const Level level : outer_levels_) exchange(level).stop();
  exchanges_.back() = std::make_unique<Exchange>(context_, publication_store_, seat_,
                                                 context_.settings.shape.pod_level());
}

void SeatLog::start(Image image, const Orders& orders) {
  note_state(image);
  for (const Level level : context_.settings.shape.levels()) {
    for (auto& [round, publication] : image.publications[level]) {
      if (round < exchange(level).floor()) continue;  // trimmed since the save
      publication_store_.publish(seat_, level, round, std::move(publication));
    }
    exchange(level).start(image.save.position[level], orders.limits.at(index(level)).horizon,
                          std::move(image.logs[level]));
  }
  fits_ = false;
}

void SeatLog::take(from_worker::Send part) {
  const Level level = part.level;
  if (outer_levels_.contains(level)) fits_ = false;
  exchange(level).take(std::move(part));
  if (keeps_pod_rounds() && !has_room_for_pod_rounds()) has_overflowed_ = true;
  in_pod().keep_passed_rounds(keeps_pod_rounds());
}

// Back to the base, so that a mate can replay while this seat goes on (journal/survivors.md).
bool SeatLog::keeps_pod_rounds() const {
  const Settings& settings = context_.settings;
  return context_.decisions.has_stencil && settings.protect && !settings.lone && !has_overflowed_;
}

// They are given up before they would hold the workers back.
bool SeatLog::has_room_for_pod_rounds() const {
  const std::uint64_t kept = in_pod().log_bytes();
  return kept + std::max(kept, bytes()) <= budget_bytes() &&
         in_pod().last_logged() <= in_pod().floor() + kMaxLead / 2;
}

void SeatLog::trim(const Orders& orders) {
  for (const Level level : outer_levels_)
    exchange(level).trim(orders.limits.at(index(level)).floor);
  const Round passed = orders.limits.back().floor;
  const Position& base = orders.standing.base.position;
  in_pod().trim(keeps_pod_rounds() ? std::min(passed, base.levels.back().passed) : passed);
}

bool SeatLog::admits_delivery(Level level) {
  return !outer_levels_.contains(level) || fit_in_memory();
}

void SeatLog::admit_arrivals() {
  if (publication_store_.has_arrivals(seat_)) fit_in_memory();
}

bool SeatLog::is_behind() const { return std::ranges::any_of(exchanges_, &Exchange::is_behind); }

bool SeatLog::awaits_outer_round() const {
  for (const Level level : outer_levels_) {
    if (exchange(level).outstanding()) return true;
  }
  return false;
}

std::optional<Level> SeatLog::pressed_level() const {
  if (bytes() <= limit() / 2 && !has_outgrown_the_state() && !is_full()) return std::nullopt;
  Level largest = kJobLevel;
  for (const Level level : outer_levels_) {
    if (exchange(level).log_bytes() > exchange(largest).log_bytes()) largest = level;
  }
  return largest;
}

std::uint64_t SeatLog::sum_of(std::uint64_t (Exchange::*bytes_of)() const) const {
  std::uint64_t sum = 0;
  for (const Level level : outer_levels_) sum += std::invoke(bytes_of, exchange(level));
  return sum;
}

std::uint64_t SeatLog::bytes() const { return sum_of(&Exchange::log_bytes); }

void SeatLog::note_state(const Image& image) {
  has_overflowed_ = false;
  const Blob pieces = encode(image.states).attachments;
  saved_bytes_ = std::max<std::uint64_t>(saved_bytes_, size_of(pieces));
  if (is_line(image.save)) publication_store_.note_line(seat_, pieces);
}

// A publication may come before the first save.
std::uint64_t SeatLog::state_bytes() const {
  std::uint64_t most = saved_bytes_;
  for (const Level level : outer_levels_) {
    most = std::max(most, exchange(level).largest_publication_bytes());
  }
  return most;
}

std::uint64_t SeatLog::budget_bytes() const {
  const std::uint64_t round = sum_of(&Exchange::largest_entry_bytes);
  const std::uint64_t published = std::min(round, sum_of(&Exchange::largest_publication_bytes));
  return log_budget(context_.settings, state_bytes(), round - published);
}

// The partner holds the publications too, so they count twice. And a third of the budget may have
// gone to the arrays' second buffers.
bool SeatLog::is_full() const {
  const std::uint64_t published = sum_of(&Exchange::published_bytes);
  return bytes() > limit() || (published > 0 && bytes() + published > budget_bytes() / 3 * 2);
}

// Publications that a replay has yet to reach are not in `bytes`.
bool SeatLog::may_be_over_budget() const {
  if (!context_.settings.protect) return false;
  for (const Level level : outer_levels_) {
    if (publication_store_.has_later_than(seat_, level, exchange(level).last_logged())) return true;
  }
  return bytes() + publication_store_.bytes_shared_with_lines(seat_) > budget_bytes();
}

Blob SeatLog::logged_pieces(PublicationStore::Arrivals arrivals) const {
  Blob pieces = publication_store_.superseded_pieces(seat_, arrivals);
  for (const Level level : outer_levels_) {
    std::ranges::move(exchange(level).logged_pieces(), std::back_inserter(pieces));
  }
  return pieces;
}

std::uint64_t SeatLog::memory_bytes() const {
  return may_be_over_budget() ? bytes_in_memory(logged_pieces(PublicationStore::Arrivals::kLeftOut))
                              : bytes();
}

// Workers have one round out at each level, so if none is delivered until the log fits, it passes
// its budget by no more than those. Arrivals join it only when they fit too.
bool SeatLog::fit_in_memory() {
  if (!publication_store_.has_arrivals(seat_) && (fits_ || !may_be_over_budget())) return true;
  if (log_spiller_.is_busy(seat_)) return false;
  const std::uint64_t budget = budget_bytes();
  const std::uint64_t room = budget - std::min(budget, sum_of(&Exchange::bookkeeping_bytes));
  fits_ = log_spiller_.make_room(seat_, logged_pieces(PublicationStore::Arrivals::kIncluded), room);
  if (fits_) publication_store_.admit_arrivals(seat_);
  return fits_;
}

void SeatLog::replace_pieces(const Replacer& replace) {
  for (const Level level : outer_levels_) exchange(level).replace_pieces(replace);
}

// A full log still grows until the pods reach a place to save, so it is full before its budget.
std::uint64_t SeatLog::limit() const {
  const std::uint64_t budget = budget_bytes();
  return budget - std::min(kReserveRounds * sum_of(&Exchange::largest_entry_bytes), budget * 3 / 4);
}

// The partner has the publications too, and a save shares their pages. So once they are half as
// large as a save, that frees more memory than it copies.
bool SeatLog::has_outgrown_the_state() const {
  return context_.settings.protect && context_.settings.save_every.empty() &&
         sum_of(&Exchange::published_bytes) > std::max(kFewPublishedBytes, state_bytes() / 2);
}

bool SeatLog::leads_too_far(Round round) const {
  if (round > in_pod().floor() + kMaxLead) return true;
  return in_pod().log_bytes() > kLeastLeadBytes && round > in_pod().floor() + kFreeLead &&
         in_pod().log_bytes_before(Round{index(round) - kFreeLead}) >
             std::max(kLeastLeadBytes, budget_bytes() / 2);
}

bool SeatLog::holds_back(Level level, Round round, Superstep superstep,
                         const Orders& orders) const {
  if (!outer_levels_.contains(level)) return leads_too_far(round);
  const Orders::Limits& limits = orders.limits.at(index(level));
  if (round < limits.horizon) return false;
  const bool full = is_full();
  // While any log is full, the job goes on only toward a line, so that no pod can miss that line.
  const bool aimless = level == kJobLevel && context_.settings.protect &&
                       superstep >= context_.decisions.next_line.superstep;
  const bool can_drain = exchange(level).logs_before(round);
  return (full && can_drain && round > limits.permit) ||
         (aimless && (full || orders.standing.any_log_full));
}

// A line needs no log: it counts only when every pod has it, and then nobody replays across it.
void SeatLog::attach_to(Image& image) const {
  for (const Level level : context_.settings.shape.levels()) {
    const Progress& progress = image.save.position[level];
    const bool logged = !is_line(image.save) && outer_levels_.contains(level);
    if (logged) image.logs[level] = exchange(level).log_through(progress.sent);
    image.publications[level] =
        publication_store_.collect(seat_, level, logged ? Round{} : progress.passed, progress.sent);
  }
}

}  // namespace polder
