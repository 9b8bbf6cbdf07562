#include "protocol/read_server.hpp"

#include <algorithm>

namespace polder {

void ReadServer::receive(const Contact& asker, Query query) {
  const bool is_repeat = std::ranges::any_of(waiting_, [&](const Waiting& other) {
    return other.asker.id == asker.id && other.query.ticket == query.ticket;
  });
  if (!is_repeat) waiting_.push_back({asker, std::move(query)});
  answer_some();
}

void ReadServer::work() {
  if (std::exchange(turn_, context_.now) != context_.now) answered_ = {};
  answer_some();
}

void ReadServer::answer_some() {
  for (; !waiting_.empty() && answered_.fits(kLargestRead); waiting_.pop_front()) {
    const auto& [asker, query] = waiting_.front();
    const ReadSize size = size_of(query.lookups);
    answered_.bytes += size.bytes;
    answered_.spans += size.spans;
    Answer answer = library_.answer(query);
    const Lane lane = answer.answers ? lane_for(size.bytes) : Lane::kStep;
    context_.post.send(asker, std::move(answer), lane);
  }
}

}  // namespace polder
