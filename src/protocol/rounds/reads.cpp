#include "protocol/rounds/reads.hpp"

#include <algorithm>

#include "model/read_size.hpp"

namespace polder {
namespace {

// A read of fewer seats has too little to gain from waiting for others.
constexpr std::size_t kWideSeats = 4;

constexpr Duration kPatiencePerByte = 20ns;
constexpr Duration kPatiencePerSpan = 1us;

// A large answer gets the time that it would take on a slow link, before it is asked for again.
// That doubles with each try, or the repeats of many readers would keep the link from ever catching
// up.
Duration patience_for(const Query& query, std::size_t tries) {
  const ReadSize size = size_of(query.lookups);
  const Duration transfer = kPatiencePerByte * size.bytes + kPatiencePerSpan * size.spans;
  return kPatience * std::min<std::size_t>(tries, 4) +
         transfer * (1 << std::min<std::size_t>(tries - 1, 4));
}

// A long list of spans must not stand before the heartbeats.
void send_query(Post& post, const Member& holder, const Query& query, bool wants_reply) {
  const Lane lane = lane_for(size_of(query.lookups).spans * sizeof(ByteSpan));
  if (wants_reply && lane == Lane::kStep) return post.ask(holder, query);
  if (wants_reply) post.ask(holder, Pulse{});
  post.send(holder, query, lane);
}

}  // namespace

void Reads::begin(Rank reader, from_worker::Read read) {
  std::map<Seat, Part> by_seat;
  for (std::size_t place = 0; place < read.lookups.size(); ++place) {
    Part& part = by_seat[context_.seating.seat_of(read.lookups[place].owner)];
    part.query.lookups.push_back(std::move(read.lookups[place]));
    part.places.push_back(place);
  }
  pending_[reader] = {{std::vector<Blob>(read.lookups.size())}, by_seat.size()};
  for (auto& [seat, part] : by_seat) {
    part.reader = reader;
    part.seat = seat;
    part.query.ticket = ++ticket_;
    parts_[ticket_] = std::move(part);
  }
  // A part that waits is due, so the next turn sends it if no other read does.
  if (by_seat.size() < kWideSeats || !query_batcher_.expects_more_after(reader, context_.now)) {
    for (auto& [ticket, part] : parts_) {
      if (part.tries == 0) try_next_holder(part);
    }
  }
  finish_if_whole(reader);
}

void Reads::try_next_holder(Part& part) {
  if (!context_.directory.knows(context_.seating.pod_of(part.seat))) return;  // it stays due
  const Member& occupant = context_.roster->occupant(part.seat);
  const bool occupant_is_silent = context_.post.owes_answer(occupant.id);
  const bool mirrored = context_.settings.protect &&
                        part.query.lookups.front().level != context_.settings.shape.pod_level();
  // With both holders silent, the view may be one that the pod has long since repaired.
  if (part.tries == 2 && occupant_is_silent &&
      context_.post.owes_answer(context_.roster->holders(part.seat).back().id)) {
    context_.directory.doubt(context_.seating.pod_of(part.seat));
  }
  const bool goes_first_to_occupant = part.tries == 0 && !occupant_is_silent;
  part.is_with_partner = mirrored && !goes_first_to_occupant && !part.is_with_partner;
  if (goes_first_to_occupant) {
    send_query(context_.post, occupant, part.query, false);
  } else if (part.is_with_partner) {
    context_.post.ask(occupant, Pulse{});
    send_query(context_.post, context_.roster->holders(part.seat).back(), part.query, true);
  } else {
    send_query(context_.post, occupant, part.query, true);
  }
  part.due = context_.now + patience_for(part.query, ++part.tries);
}

void Reads::receive(Answer answer) {
  const auto found = parts_.find(answer.ticket);
  if (found == parts_.end()) return;
  Part& part = found->second;
  if (!answer.answers || answer.answers->size() != part.places.size()) {
    part.due = context_.now + kPatience / 5;
    if (part.tries == 1) try_next_holder(part);
    return;
  }
  const Rank reader = part.reader;
  Pending& pending = pending_.at(reader);
  for (std::size_t at = 0; at < part.places.size(); ++at) {
    pending.found.answers[part.places[at]] = std::move(answer.answers->at(at));
  }
  --pending.parts;
  parts_.erase(found);
  finish_if_whole(reader);
}

void Reads::finish_if_whole(Rank reader) {
  const auto pending = pending_.find(reader);
  if (pending->second.parts > 0) return;
  context_.emit(effect::TellWorker{reader, std::move(pending->second.found)});
  pending_.erase(pending);
}

void Reads::chase() {
  for (auto& [ticket, part] : parts_) {
    if (context_.now >= part.due) try_next_holder(part);
  }
}

void Reads::forget_all() {
  parts_.clear();
  pending_.clear();
}

}  // namespace polder
