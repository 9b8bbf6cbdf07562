#include "protocol/rounds/exchange.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "model/errors.hpp"
#include "model/timeline.hpp"

namespace polder {
namespace {

// What an entry costs beyond its parcels, roughly. It keeps a log of empty rounds bounded too.
constexpr std::uint64_t kEntryOverheadBytes = 1024;

constexpr std::uint64_t kInboxesInBudget = 4;

// Seats that wait only for their neighbours may reach a round this far apart, with nothing lost.
constexpr Duration kUsualSpread = 500ms;

Lane lane_of(const Batch& batch, bool in_pod) { return lane_for_round(size_of(batch), in_pod); }

bool same_pieces(const Blob& a, const Blob& b) {
  return std::ranges::equal(
      a, b, [](const Piece& x, const Piece& y) { return x->digest() == y->digest(); });
}

bool same_parcel(const Parcel& a, const Parcel& b) {
  return a.from == b.from && a.to == b.to && same_pieces(a.body, b.body);
}

bool same_traffic(const LogEntry& a, const LogEntry& b) {
  return a.count.tally.claim.doing == b.count.tally.claim.doing &&
         std::ranges::equal(a.count.tally.lines, b.count.tally.lines, same_pieces, &Printout::text,
                            &Printout::text) &&
         std::ranges::equal(a.batches, b.batches, [](const auto& x, const auto& y) {
           return std::ranges::equal(x.second.parcels, y.second.parcels, same_parcel);
         });
}

void for_each_piece(auto& log, auto visit) {
  for (auto& [round, entry] : log) {
    for (auto& [to, batch] : entry.batches) {
      for (auto& parcel : batch.parcels) std::ranges::for_each(parcel.body, visit);
    }
  }
}

}  // namespace

Exchange::Exchange(Context& context, PublicationStore& publication_store, Seat seat, Level level)
    : context_(context),
      publication_store_(publication_store),
      seat_(seat),
      level_(level),
      in_pod_(level == context.settings.shape.pod_level()),
      ranks_(context.seating.ranks(seat)),
      post_(context, seat, level),
      barrier_(context, seat, level),
      inbox_(log_budget(context.settings) / kInboxesInBudget) {}

void Exchange::stop() {
  sent_ = delivered_ = Round{};
  parts_.clear();
  late_at_.reset();
}

void Exchange::start(const Progress& progress, Round horizon, Log saved) {
  sent_ = progress.sent;
  delivered_ = progress.passed;
  horizon_ = horizon;
  inbox_.trim(delivered_);
  for (auto& [round, entry] : saved) {
    if (round > floor_ && !log_.contains(round)) record(round, std::move(entry));
  }
  if (outstanding()) await_round();
}

std::optional<Round> Exchange::outstanding() const {
  // A round at or below the floor is past help: the pod is about to jump ahead to a line, or halt.
  return sent_ > delivered_ && sent_ > floor_ ? std::optional(sent_) : std::nullopt;
}

void Exchange::take(from_worker::Send part) {
  POLDER_ASSERT(part.position[level_].sent == sent_ + 1 && sent_ == delivered_);
  withheld_bytes_ = std::max(withheld_bytes_, part.withheld_bytes);
  parts_.push_back(std::move(part));
  std::size_t senders = 0;
  for (const from_worker::Send& taken : parts_) senders += 1 + taken.followers;
  if (senders == ranks_.count) seal_round();
}

std::optional<LogEntry> Exchange::combine_parts() {
  std::ranges::sort(parts_, {},
                    [](const from_worker::Send& part) { return part.tally.claim.rank; });
  LogEntry entry{.count = {std::move(parts_.front().tally), {}}, .bytes = kEntryOverheadBytes};
  for (from_worker::Send& part : parts_) {
    if (&part != &parts_.front()) {
      if (const auto why = mismatch(entry.count.tally.claim, part.tally.claim)) {
        context_.conclude(Outcome::kFailed, *why);
        return std::nullopt;
      }
      merge(entry.count.tally, part.tally);
    }
    if (part.sources) {
      if (!entry.sources) entry.sources.emplace();
      for (const Rank rank : *part.sources) entry.sources->insert(context_.seating.seat_of(rank));
    }
    for (Parcel& parcel : part.parcels) {
      entry.bytes += polder::size_of(parcel.body) + (in_pod_ ? kParcelOverheadBytes : 0);
      entry.batches[context_.seating.seat_of(parcel.to)].parcels.push_back(std::move(parcel));
    }
  }
  // Mates may have read their parcels at the table.
  if (entry.sources) entry.sources->erase(seat_);
  if (entry.sources && entry.batches.contains(seat_)) entry.sources->insert(seat_);
  for (auto& [to, batch] : entry.batches) {
    batch.claim = entry.count.tally.claim;
    if (!entry.sources) entry.count.senders[to] = {seat_};
  }
  return entry;
}

void Exchange::seal_round() {
  Publication publication;
  for (from_worker::Send& part : parts_) {
    if (!part.publication.empty()) publication[part.tally.claim.rank] = std::move(part.publication);
  }
  std::optional<LogEntry> entry = combine_parts();
  if (!entry) return;
  sent_ = sent_ + 1;
  parts_.clear();
  if (level_ == kJobLevel) {
    timeline::note("sealed {} {} {} {} {} {}", index(sent_), index(seat_), index(ranks_.first),
                   entry->sources ? "closed" : "open", entry->batches.size(), entry->bytes);
  }
  const std::uint64_t published =
      publication_store_.publish(seat_, level_, sent_, std::move(publication));
  if (!in_pod_) entry->bytes += published;
  largest_publication_bytes_ = std::max(largest_publication_bytes_, published);
  if (sent_ <= floor_) return;
  if (published > 0 && published_.try_emplace(sent_, published).second)
    published_bytes_ += published;

  if (const auto before = log_.find(sent_); before == log_.end()) {
    // Earlier rounds of a replay go only to those who ask.
    if (sent_ >= horizon_) {
      for (const auto& [to, batch] : entry->batches) askers_[sent_].insert(to);
    }
    record(sent_, std::move(*entry));
  } else if (!same_traffic(before->second, *entry)) {
    const Claim& claim = before->second.count.tally.claim;
    return context_.conclude(
        Outcome::kFailed,
        fmt::format(
            "the program is not deterministic: ranks {} to {} sent something else when they "
            "were replayed, while {}. `polder check` helps to find the cause",
            index(ranks_.first), index(ranks_.first) + ranks_.count - 1, claim.doing));
  }
  await_round();
}

void Exchange::record(Round round, LogEntry entry) {
  log_bytes_ += entry.bytes;
  largest_entry_bytes_ = std::max(largest_entry_bytes_, entry.bytes);
  charge_bookkeeping(round, log_.emplace(round, std::move(entry)).first->second.count.tally);
  if (const auto askers = askers_.extract(round)) {
    if (may_route(log_.at(round))) {
      for (const Seat asker : askers.mapped()) context_.router.note_traffic(asker);
    }
    for (const Seat asker : askers.mapped()) send_batch(asker, round);
  }
  contribute_if_due(round);
}

// The barrier keeps a round's lines and gathered values for as long as the log keeps its entry.
void Exchange::charge_bookkeeping(Round round, const Tally& gathered) {
  if (in_pod_) return;
  const LogEntry& entry = log_.at(round);
  std::uint64_t bytes = polder::size_of(entry.count.tally.lines) + gathered_bytes(gathered);
  for (const auto& [to, batch] : entry.batches) bytes += overhead_of(batch);
  if (bytes == 0) return;
  log_bytes_ -= std::exchange(bookkeeping_[round], bytes);
  log_bytes_ += bytes;
  largest_entry_bytes_ = std::max(largest_entry_bytes_, entry.bytes + bytes);
}

void Exchange::await_round() {
  const Duration patience = is_replaying() ? Duration::zero() : kPatience;
  asked_ = false;
  corner_ = Router::Corner::kUsual;
  asking_.hold_until(context_.now + patience);
  if (!log_.at(sent_).sources) barrier_.want(sent_, patience);
  for (const auto& [round, source] : inbox_.take_dropped(sent_ + 1))
    ask_for_batch(source, round, true);
  if (is_replaying()) chase();
}

// A closed round needs no total, except at the job level, where it carries the output. But a member
// that takes the round for open will ask, and must be told that the group disagrees.
void Exchange::contribute_if_due(Round round) {
  const auto entry = log_.find(round);
  if (entry == log_.end() || barrier_.has_own(round)) return;
  if (entry->second.sources && level_ != kJobLevel && !barrier_.awaits_own(round)) return;
  if (publication_store_.is_mirrored(seat_, level_, round)) {
    barrier_.contribute(round, entry->second.count, entry->second.sources.has_value());
  } else {
    unmirrored_.insert(round);
  }
}

void Exchange::send_batch(Seat to, Round round) {
  const LogEntry& entry = log_.at(round);
  const auto batch = entry.batches.find(to);
  if (batch == entry.batches.end()) return;
  const Lane lane = lane_of(batch->second, in_pod_);
  if (may_route(entry)) return post_.route(to, round, batch->second, lane);
  post_.send(to, round, batch->second, lane);
}

void Exchange::ask_for_batch(Seat source, Round round, bool again) {
  const WantBatch want{attempts_[source], again};
  if (may_route(log_.at(sent_))) return post_.route_question(source, round, want, corner_);
  post_.ask(source, round, want);
}

void Exchange::answer(const Contact& sender, const RoundMessage& question, const WantBatch& want) {
  const Seat asker = question.from;
  const Round round = question.round;
  if (round <= floor_) return;
  const auto entry = log_.find(round);
  if (entry == log_.end()) {
    askers_[round].insert(asker);
  } else if (const auto batch = entry->second.batches.find(asker);
             batch == entry->second.batches.end()) {
    // The asker expects what this seat never meant to send. Show it why.
    barrier_.want(round, Duration::zero());
    contribute_if_due(round);
  } else {
    context_.post.waits().repeat(sender, Wait::for_round(Wait::Kind::kBatch, question));
    post_.reply(sender, asker, round,
                want.again ? RoundMessage::Body(batch->second) : BatchWasSent{want.attempt},
                lane_of(batch->second, in_pod_));
  }
}

void Exchange::accept(Seat from, Round round, Batch batch) {
  if (round <= std::max(delivered_, floor_)) return;
  if (level_ == kJobLevel)
    timeline::note("got {} {} {} {}", index(round), index(seat_), index(from), size_of(batch));
  inbox_.add(from, round, std::move(batch), round <= sent_ + 1);
  // While batches keep coming, the rest are probably behind them.
  if (!in_pod_ && round == sent_ && !is_replaying()) asking_.hold_until(context_.now + kPatience);
  if (!in_pod_ || keeps_passed_rounds_) return;
  // The sender has passed the round before. Freeing its batch now, not at the next floor, lets the
  // next step reuse memory that is still in the cache.
  const auto before = log_.find(Round{index(round) - 1});
  if (before == log_.end()) return;
  if (const auto sent = before->second.batches.find(from); sent != before->second.batches.end()) {
    free_parcels(before->second, sent->second);
    note_unrepeatable(before->first);
  }
}

// Above the pod the charge stays until the floor, which is what paces an unprotected job.
void Exchange::free_parcels(LogEntry& entry, Batch& batch) {
  const std::uint64_t freed =
      in_pod_ ? size_of(batch) + batch.parcels.size() * kParcelOverheadBytes : 0;
  entry.bytes -= freed;
  log_bytes_ -= freed;
  batch.parcels.clear();
}

void Exchange::receive(const Contact& sender, RoundMessage message) {
  const Seat from = message.from;
  const Round round = message.round;
  if (auto* batch = std::get_if<Batch>(&message.body)) {
    accept(from, round, std::move(*batch));
  } else if (const auto* want = std::get_if<WantBatch>(&message.body)) {
    answer(sender, message, *want);
  } else if (const auto* notice = std::get_if<BatchWasSent>(&message.body)) {
    if (round == outstanding() && !inbox_.has(from, round) && notice->attempt == attempts_[from]) {
      post_.ask_back(sender, from, round, WantBatch{++attempts_[from], true});
    }
  } else {
    barrier_.receive(sender, message);
    contribute_if_due(round);
  }
}

std::optional<std::vector<Seat>> Exchange::missing_sources() const {
  const auto missing_among = [&](const auto& sources) {
    std::vector<Seat> missing;
    std::ranges::copy_if(sources, std::back_inserter(missing),
                         [&](Seat source) { return !inbox_.has(source, sent_); });
    return missing;
  };
  if (const auto& sources = log_.at(sent_).sources) return missing_among(*sources);
  const Count* total = barrier_.total(sent_);
  if (total == nullptr) return std::nullopt;
  const auto senders = total->senders.find(seat_);
  return senders == total->senders.end() ? std::vector<Seat>{} : missing_among(senders->second);
}

void Exchange::release_mirrored_counts() {
  for (const Round round : std::exchange(unmirrored_, {})) contribute_if_due(round);
}

void Exchange::deliver_if_ready() {
  const auto missing = missing_sources();
  if (missing && missing->empty()) {
    deliver(log_.at(sent_));
  } else if (missing && is_replaying() && !asked_) {
    chase();
  }
}

void Exchange::deliver(const LogEntry& entry) {
  std::vector<to_worker::Deliver> deliveries(ranks_.count, {level_, sent_});
  for (auto& [from, batch] : inbox_.take(sent_)) {
    if (const auto why = mismatch(entry.count.tally.claim, batch.claim)) {
      return context_.conclude(Outcome::kFailed, *why);
    }
    for (Parcel& parcel : batch.parcels) {
      deliveries.at(ranks_.offset(parcel.to)).parcels.push_back(std::move(parcel));
    }
  }
  const bool open = !entry.sources;
  for (const Rank rank : ranks_) {
    to_worker::Deliver& delivery = deliveries[ranks_.offset(rank)];
    if (open) {
      const Tally& total = barrier_.total(sent_)->tally;
      delivery.total = Tally{total.claim, total.wrote, total.collectives, {}, total.large_parts};
    }
    context_.emit(effect::TellWorker{rank, std::move(delivery)});
  }
  if (open) charge_bookkeeping(sent_, barrier_.total(sent_)->tally);
  if (level_ == kJobLevel) timeline::note("delivered {} {}", index(sent_), index(seat_));
  delivered_ = sent_;
  late_at_.reset();
  if (const auto bytes = static_cast<std::int64_t>(std::exchange(withheld_bytes_, 0)))
    late_at_ = context_.now + kTimeWorthAByte * bytes;
  // All of the group has sent this round, so it has passed the one before.
  if (!open || (!in_pod_ && context_.settings.protect)) return;
  if (!keeps_passed_rounds_ && delivered_ > outlasted_) release(Round{index(delivered_) - 1});
}

// So it passes no later round before their replay has come that far.
void Exchange::note_mates_start_again() {
  outlasted_ = sent_;
  barrier_.forget_after(sent_);
  inbox_.forget_after(sent_);
}

// Nobody will replay this round. Memory that is freed now need not be faulted in for the next.
void Exchange::release(Round round) {
  if (in_pod_ && level_ != kJobLevel) return trim(released_ = round);
  note_unrepeatable(round);
  // The entry itself stays until its floor, because output may still be owed.
  publication_store_.trim(seat_, level_, round);
  for (auto entry = log_.upper_bound(std::exchange(released_, round));
       entry != log_.end() && entry->first <= round; ++entry) {
    for (auto& [to, batch] : entry->second.batches) free_parcels(entry->second, batch);
  }
}

const Count* Exchange::total(Round round) {
  if (round <= last_logged())
    barrier_.want(round, round < horizon_ ? Duration::zero() : kUsualSpread);
  return barrier_.total(round);
}

void Exchange::chase() {
  barrier_.chase();
  if (late_at_ && context_.now >= *late_at_) {
    late_at_.reset();
    for (const Rank rank : ranks_)
      context_.emit(
          effect::TellWorker{rank, to_worker::Demand{.round = delivered_, .is_late = true}});
  }
  if (!outstanding()) return;
  const auto missing = missing_sources();
  if (!missing || missing->empty() || !asking_.allows(context_.now, kHeartbeat)) return;
  // In a replay nothing is on its way, so there is no need to ask whether it is.
  const bool again = is_replaying() && !asked_;
  if (!std::exchange(asked_, true)) first_asked_ = context_.now;
  // A source that is heard in other ways is never silent, even if its relay cannot reach it.
  const bool turns =
      corner_ == Router::Corner::kUsual && context_.now - first_asked_ > context_.router.patience();
  corner_ = turns ? Router::Corner::kOther : Router::Corner::kUsual;
  if (may_route(log_.at(sent_))) {
    for (const Seat source : *missing) context_.router.note_traffic(source);
  }
  for (const Seat source : *missing) ask_for_batch(source, sent_, again);
}

std::uint64_t Exchange::log_bytes_before(Round round) const {
  std::uint64_t bytes = log_bytes_;
  for (auto later = log_.lower_bound(round); later != log_.end(); ++later)
    bytes -= later->second.bytes;
  return bytes;
}

std::uint64_t Exchange::bookkeeping_bytes() const {
  std::uint64_t bytes = log_.size() * kEntryOverheadBytes;
  for (const auto& [round, tally] : bookkeeping_) bytes += tally;
  return bytes;
}

Blob Exchange::logged_pieces() const {
  Blob pieces;
  for_each_piece(log_, [&](const Piece& piece) { pieces.push_back(piece); });
  return pieces;
}

void Exchange::replace_pieces(const Replacer& replace) { for_each_piece(log_, std::ref(replace)); }

void Exchange::trim(Round floor) {
  if (floor <= floor_) return;
  floor_ = floor;
  while (!log_.empty() && log_.begin()->first <= floor) {
    log_bytes_ -= log_.begin()->second.bytes;
    if (const auto tally = bookkeeping_.extract(log_.begin()->first)) log_bytes_ -= tally.mapped();
    if (const auto own = published_.extract(log_.begin()->first)) published_bytes_ -= own.mapped();
    log_.erase(log_.begin());
  }
  askers_.erase(askers_.begin(), askers_.upper_bound(floor));
  inbox_.trim(floor);
  barrier_.trim(floor);
  publication_store_.trim(seat_, level_, floor);
}

}  // namespace polder
