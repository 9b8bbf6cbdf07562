#include "protocol/rounds/read_server.hpp"

#include <algorithm>

#include "model/spaces.hpp"

namespace polder {
namespace {

// Its asker is then told that there is no answer yet. A query that still matters comes again.
constexpr Duration kDemandLapses = 1s;
constexpr Duration kReaderIsGone = 5 * kDemandLapses;

}  // namespace

void ReadServer::receive(const Contact& asker, Query query) {
  const auto is_same = [&](const Waiting& other) {
    return other.asker.id == asker.id && other.query.ticket == query.ticket;
  };
  if (std::ranges::any_of(demanding_, is_same)) return;
  const std::uint64_t ticket = std::exchange(next_ticket_, next_ticket_ + query.lookups.size());
  if (demand(query, ticket))
    return demanding_.push_back({asker, std::move(query), context_.now, ticket});
  if (std::ranges::none_of(waiting_, is_same)) waiting_.push_back({asker, std::move(query)});
  answer_some();
}

std::optional<Window> ReadServer::window_of(const Lookup& lookup) const {
  const bool in_pod = lookup.level == context_.settings.shape.pod_level();
  const Table* table = in_pod && context_.table_of ? context_.table_of(lookup.owner) : nullptr;
  return table ? Window::find(*table, lookup.owner, number_of(lookup.space)) : std::nullopt;
}

bool ReadServer::awaits_owner(const Lookup& lookup) const {
  if (may_be_withheld(lookup.space)) return publication_store_.find(lookup) == nullptr;
  if (lookup.level != context_.settings.shape.pod_level() || publication_store_.find(lookup)) {
    return false;
  }
  const std::optional<Window> window = window_of(lookup);
  return !window || window->await(lookup.round);
}

bool ReadServer::awaits_owners(const Waiting& one) const {
  const std::vector<Lookup>& lookups = one.query.lookups;
  for (std::size_t at = 0; at < lookups.size(); ++at) {
    if (!one.cells.contains(at) && awaits_owner(lookups[at])) return true;
  }
  return false;
}

bool ReadServer::demand(const Query& query, std::uint64_t first_ticket) {
  bool waits = false;
  for (const Lookup& lookup : query.lookups) {
    if (const std::uint64_t ticket = first_ticket++; may_be_withheld(lookup.space)) {
      if (!awaits_owner(lookup)) continue;
      if (!is_running_(lookup.owner)) return false;
      context_.emit(effect::TellWorker{
          lookup.owner, to_worker::Demand{lookup.round, lookup.space, ticket, lookup.spans}});
      note_unanswered(lookup);
      waits = true;
      continue;
    }
    // Taken first, since an owner that opens one in between will not know of this query.
    const bool has_window = window_of(lookup).has_value();
    if (!awaits_owner(lookup)) continue;
    if (!is_running_(lookup.owner)) return false;
    if (!has_window) {
      context_.emit(
          effect::TellWorker{lookup.owner, to_worker::Demand{lookup.round, lookup.space}});
    }
    last_demands_[lookup.owner] = {lookup.round, context_.now};
    waits = true;
  }
  return waits;
}

bool ReadServer::awaits(Rank owner, Round round) const {
  const auto last = last_demands_.find(owner);
  return last != last_demands_.end() && last->second.first < round &&
         context_.now - last->second.second < kReaderIsGone;
}

void ReadServer::note_unanswered(const Lookup& lookup) {
  const Time now = context_.now;
  std::vector<Unanswered>& demands = unanswered_[lookup.owner];
  std::erase_if(demands, [&](const Unanswered& one) { return now - one.last >= kReaderIsGone; });
  const auto same = std::ranges::find_if(demands, [&](const Unanswered& one) {
    return one.lookup.level == lookup.level && one.lookup.round == lookup.round &&
           one.lookup.space == lookup.space;
  });
  if (same != demands.end()) {
    same->last = now;
  } else {
    demands.push_back({{lookup.owner, lookup.level, lookup.round, lookup.space}, now, now});
  }
}

// An owner that is read much has some fresh demand at nearly any moment.
bool ReadServer::awaits_cells(Rank owner, Level level, Round delivered) const {
  const auto demands = unanswered_.find(owner);
  if (demands == unanswered_.end()) return false;
  return std::ranges::any_of(demands->second, [&](const Unanswered& one) {
    return one.lookup.level == level && one.lookup.round <= delivered &&
           one.last - one.first >= kDemandLapses && context_.now - one.last < kReaderIsGone &&
           awaits_owner(one.lookup);
  });
}

void ReadServer::receive(Rank owner, from_worker::Reveal reveal) {
  last_demands_.erase(owner);
  unanswered_[owner].clear();
  for (Waiting& one : demanding_) {
    const std::uint64_t lookup = reveal.ticket - one.first_ticket;
    if (lookup < one.query.lookups.size()) one.cells[lookup] = reveal.cells;
  }
  publication_store_.add(owner, std::move(reveal));
  const auto ready = std::ranges::stable_partition(
      demanding_, [&](const Waiting& one) { return awaits_owners(one); });
  std::ranges::move(ready, std::back_inserter(waiting_));
  demanding_.erase(ready.begin(), ready.end());
  answer_some();
}

bool ReadServer::look_up(const Lookup& lookup, Answers& answers) const {
  if (const Version* version = publication_store_.find(lookup)) {
    if (Answers::is_short(answer_size(lookup))) {
      for (const auto [offset, size] : lookup.spans)
        read_version(*version, offset, answers.add_short(size));
    } else {
      answers.add(read_spans(*version, lookup.spans, context_.allocator));
    }
    return true;
  }
  if (may_be_withheld(lookup.space)) return false;
  const std::optional<Window> window = window_of(lookup);
  // A window moves at most once in a round.
  for (int tries = 0; tries < 2 && window && window->shows(lookup.round); ++tries) {
    const Bytes cells = window->cells();
    Blob blob = read_spans(cells, lookup.spans, context_.allocator);
    if (!window->still_has(cells) || !window->shows(lookup.round)) continue;
    answers.add(std::move(blob));
    return true;
  }
  return false;
}

Answer ReadServer::no_answer(const Query& query) const {
  const auto is_gone = [&](const Lookup& lookup) {
    return lookup.level == context_.settings.shape.pod_level() && is_running_(lookup.owner) &&
           passed_in_pod_(lookup.owner) > lookup.round;
  };
  return {query.ticket, std::nullopt, std::ranges::any_of(query.lookups, is_gone)};
}

Answer ReadServer::answer(const Waiting& one) const {
  const Query& query = one.query;
  Answers answers;
  for (std::size_t lookup = 0; lookup < query.lookups.size(); ++lookup) {
    if (one.cells.contains(lookup)) {
      answers.add(one.cells.at(lookup));
    } else if (!look_up(query.lookups[lookup], answers)) {
      return no_answer(query);
    }
  }
  return {query.ticket, std::move(answers)};
}

void ReadServer::work() {
  if (std::exchange(turn_, context_.now) != context_.now) answered_ = {};
  std::erase_if(demanding_, [&](const Waiting& one) {
    if (context_.now - one.came <= std::min(kDemandLapses, context_.settings.cut_off / 4))
      return false;
    context_.post.send(one.asker, no_answer(one.query));
    return true;
  });
  answer_some();
}

void ReadServer::answer_some() {
  for (; !waiting_.empty() && answered_.fits(kLargestRead); waiting_.pop_front()) {
    const Waiting& one = waiting_.front();
    const ReadSize size = size_of(one.query.lookups);
    answered_.bytes += size.bytes;
    answered_.spans += size.spans;
    Answer reply = answer(one);
    const Lane lane = reply.answers ? lane_for(size.bytes) : Lane::kStep;
    context_.post.send(one.asker, std::move(reply), lane);
  }
}

}  // namespace polder
