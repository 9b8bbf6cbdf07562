#include "protocol/rounds/read_server.hpp"

#include <algorithm>

namespace polder {
namespace {

// A query that still matters comes again, and is then demanded again.
constexpr Duration kDemandLapses = 1s;

}  // namespace

void ReadServer::receive(const Contact& asker, Query query) {
  const auto is_same = [&](const Waiting& other) {
    return other.asker.id == asker.id && other.query.ticket == query.ticket;
  };
  if (std::ranges::any_of(demanding_, is_same)) return;
  if (demand(query)) return demanding_.push_back({asker, std::move(query), context_.now});
  if (std::ranges::none_of(waiting_, is_same)) waiting_.push_back({asker, std::move(query)});
  answer_some();
}

bool ReadServer::demand(const Query& query) {
  bool has_demanded = false;
  for (const Lookup& lookup : query.lookups) {
    if (lookup.level != context_.settings.shape.pod_level() || !publication_store_.lacks(lookup))
      continue;
    if (!is_running_(lookup.owner)) return false;
    context_.emit(effect::TellWorker{lookup.owner, to_worker::Demand{lookup.round, lookup.space}});
    has_demanded = true;
  }
  return has_demanded;
}

void ReadServer::receive(Rank owner, from_worker::Reveal reveal) {
  publication_store_.add(owner, std::move(reveal));
  const auto ready = std::ranges::stable_partition(demanding_, [&](const Waiting& one) {
    return std::ranges::any_of(
        one.query.lookups, [&](const Lookup& lookup) { return publication_store_.lacks(lookup); });
  });
  std::ranges::move(ready, std::back_inserter(waiting_));
  demanding_.erase(ready.begin(), ready.end());
  answer_some();
}

void ReadServer::work() {
  if (std::exchange(turn_, context_.now) != context_.now) answered_ = {};
  std::erase_if(demanding_,
                [&](const Waiting& one) { return context_.now - one.came > kDemandLapses; });
  answer_some();
}

void ReadServer::answer_some() {
  for (; !waiting_.empty() && answered_.fits(kLargestRead); waiting_.pop_front()) {
    const auto& [asker, query, came] = waiting_.front();
    const ReadSize size = size_of(query.lookups);
    answered_.bytes += size.bytes;
    answered_.spans += size.spans;
    Answer answer = publication_store_.answer(query);
    const Lane lane = answer.answers ? lane_for(size.bytes) : Lane::kStep;
    context_.post.send(asker, std::move(answer), lane);
  }
}

}  // namespace polder
