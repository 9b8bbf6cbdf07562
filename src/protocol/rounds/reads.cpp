#include "protocol/rounds/reads.hpp"

#include <algorithm>

#include "model/read_size.hpp"

namespace polder {
namespace {

// A read of fewer seats has too little to gain from waiting for others.
constexpr std::size_t kFewSeats = 4;

// The reads of 64 workers together must still be answered in one turn.
constexpr ReadSize kLargestShared{kLargestRead.bytes / 64, kLargestRead.spans / 64};

// About as long as a read that is wide enough to be routed takes by itself.
constexpr Duration kWaitOfWideRead = 10ms;

constexpr Duration kPatiencePerByte = 20ns;
constexpr Duration kPatiencePerSpan = 1us;

// Routed reads come from a whole fleet at once. If all repeated what is merely late, it would be
// later still.
constexpr int kUsualDelaysOfPatience = 3;
constexpr int kAnswersRemembered = 16;

// After this silence of an occupant, no try is spent on it until it speaks.
constexpr Duration kLostOccupant = 4 * kPatience;

// A long list of spans must not stand before the heartbeats.
void send_query(Post& post, const Contact& holder, const Query& query, bool wants_reply) {
  const Lane lane = lane_for(size_of(query.lookups).spans * sizeof(ByteSpan));
  if (wants_reply && lane == Lane::kStep) return post.ask(holder, query);
  if (wants_reply) post.ask(holder, Pulse{});
  post.send(holder, query, lane);
}

Router::Corner corner_after(std::size_t tries) {
  using enum Router::Corner;
  if (tries < 2) return kUsual;
  return tries / 2 % 2 == 0 ? kUsualAgain : kOther;
}

Wait wait_for(std::uint64_t ticket) { return {Wait::Kind::kRead, {ticket}}; }

}  // namespace

void Reads::begin(Rank reader, from_worker::Read read) {
  const bool is_small = size_of(read.lookups).fits(kLargestShared);
  if (!is_small) send_gathered();
  std::size_t seats = 0;
  AnswerCursor cursor;
  for (Lookup& lookup : read.lookups) {
    Part& part = gathered_[context_.seating.seat_of(lookup.owner)];
    if (part.places.empty() || part.places.back().reader != reader) ++seats;
    const std::size_t size = answer_size(lookup);
    part.places.push_back({reader, size, cursor.pass(size)});
    part.end.pass(size);
    part.query.lookups.push_back(std::move(lookup));
  }
  pending_[reader] = {{std::vector<Blob>(cursor.long_ones), std::string(cursor.short_bytes, 0)},
                      read.lookups.size()};
  if (const auto wait = is_small ? wait_for_company(reader, seats) : std::nullopt) {
    gathered_until_ = context_.now + *wait;
  } else {
    send_gathered();
  }
  finish_if_whole(reader);
}

// What has waited that long is sent in the next turn, if no other read has taken it along.
std::optional<Duration> Reads::wait_for_company(Rank reader, std::size_t seats) {
  const std::size_t workers = context_.seating.ranks(context_.seating.seat_of(reader)).count;
  if (context_.router.is_wide(seats) && pending_.size() < workers) return kWaitOfWideRead;
  if (seats >= kFewSeats && query_batcher_.expects_more_after(reader, context_.now))
    return Duration::zero();
  return std::nullopt;
}

void Reads::send_gathered() {
  for (const auto& [seat, part] : gathered_) {
    if (part.query.lookups.front().level != context_.settings.shape.pod_level())
      context_.router.note_traffic(seat);
  }
  for (auto& [seat, part] : std::exchange(gathered_, {})) {
    part.seat = seat;
    part.query.ticket = ++ticket_;
    part.began = context_.now;
    try_next_holder(parts_[ticket_] = std::move(part));
  }
}

void Reads::try_next_holder(Part& part) {
  const Pod pod = context_.seating.pod_of(part.seat);
  if (!context_.directory.knows(pod)) return;  // it stays due
  const Seat own = context_.seating.seat_of(part.places.front().reader);
  const Router::Corner corner = corner_after(part.tries);
  const Contact occupant =
      context_.router.route(own, part.seat, context_.roster->occupant(part.seat), corner);
  const auto partner = [&] {
    const Range<Seat> ring = context_.seating.seats(pod);
    return context_.router.route(own, ring.first + (ring.offset(part.seat) + 1) % ring.count,
                                 context_.roster->holders(part.seat).back(), corner);
  };
  const bool occupant_is_silent = context_.post.owes_answer(occupant.id);
  const bool mirrored = context_.settings.protect &&
                        part.query.lookups.front().level != context_.settings.shape.pod_level();
  // With both holders silent, the view may be one that the pod has long since repaired.
  if (part.tries == 2 && occupant_is_silent && context_.post.owes_answer(partner().id))
    context_.directory.doubt(pod);
  const bool goes_first_to_occupant = part.tries == 0 && !occupant_is_silent;
  part.is_with_partner =
      mirrored && !goes_first_to_occupant &&
      (!part.is_with_partner || context_.post.silence(occupant.id) > kLostOccupant);
  if (goes_first_to_occupant) {
    send_query(context_.post, occupant, part.query, false);
  } else if (part.is_with_partner) {
    context_.post.ask(occupant, Pulse{});
    send_query(context_.post, partner(), part.query, true);
  } else {
    send_query(context_.post, occupant, part.query, true);
  }
  part.occupant = occupant;
  part.asked_at = part.is_with_partner ? partner().address : occupant.address;
  part.is_routed = occupant.via.has_value();
  ++part.tries;
  part.due = context_.now + patience_for(part);
}

// A large answer gets the time that it would take on a slow link, before it is asked for again.
// That doubles with each try, or the repeats of many readers would keep the link from ever catching
// up.
Duration Reads::patience_for(const Part& part) const {
  const ReadSize size = size_of(part.query.lookups);
  const Duration transfer = kPatiencePerByte * size.bytes + kPatiencePerSpan * size.spans;
  const Duration usual = part.is_routed ? kUsualDelaysOfPatience * usual_delay_ : Duration();
  return std::max<Duration>(kPatience * std::min<std::size_t>(part.tries, 4), usual) +
         transfer * (1 << std::min<std::size_t>(part.tries - 1, 4));
}

// A large answer is not asked for again while it may be among the bytes that are coming.
bool Reads::is_arriving(const Part& part) const {
  return context_.post.waits().has_inflow(part.asked_at) &&
         size_of(part.query.lookups).bytes > kMaxSmallFrameBytes;
}

void Reads::receive(MachineId from, Answer answer) {
  const auto found = parts_.find(answer.ticket);
  if (found == parts_.end()) return;
  Part& part = found->second;
  if (!answer.answers || !part.end.is_at_end(*answer.answers)) {
    context_.post.waits().settle(from, wait_for(answer.ticket));  // it waits for a worker
    part.asked_at.clear();
    part.due = context_.now + kPatience / 5;
    if (part.tries == 1) try_next_holder(part);
    return;
  }
  if (part.is_routed) {
    // An answer that waited for a fault to pass says little of the next.
    const Duration delay = std::min(context_.now - part.began, kPatience + 2 * usual_delay_);
    usual_delay_ += (delay - usual_delay_) / kAnswersRemembered;
  }
  AnswerCursor cursor;
  for (const auto [reader, size, at] : part.places) {
    Pending& pending = pending_.at(reader);
    if (Answers::is_short(size)) {
      answer.answers->short_ones.copy(&pending.found.short_ones[at], size, cursor.pass(size));
    } else {
      pending.found.long_ones[at] = std::move(answer.answers->long_ones[cursor.pass(size)]);
    }
    if (--pending.missing == 0) finish_if_whole(reader);
  }
  parts_.erase(found);
}

void Reads::finish_if_whole(Rank reader) {
  const auto pending = pending_.find(reader);
  if (pending->second.missing > 0) return;
  context_.emit(effect::TellWorker{reader, std::move(pending->second.found)});
  pending_.erase(pending);
}

void Reads::chase() {
  if (context_.now >= gathered_until_) send_gathered();
  for (auto& [ticket, part] : parts_) {
    if (part.tries > 1) context_.post.waits().repeat(part.occupant, wait_for(ticket));
    if (context_.now < part.due) continue;
    if (is_arriving(part)) {
      context_.post.waits().settle(part.occupant.id, wait_for(ticket));
    } else {
      try_next_holder(part);
    }
  }
}

void Reads::forget_all() {
  gathered_.clear();
  parts_.clear();
  pending_.clear();
}

}  // namespace polder
