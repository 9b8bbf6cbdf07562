#include "worker/arrays/remote_read.hpp"

#include "model/read_size.hpp"

namespace polder::worker {
namespace {

// To name a span, look it up and answer it costs about as much as to send this many bytes more.
constexpr std::uint64_t kBytesForSpan = 64;

}  // namespace

void RemoteRead::Part::add(std::uint64_t offset, std::span<std::byte> out) {
  std::vector<ByteSpan>& spans = lookup_.spans;
  if (!spans.empty() && spans.back().offset + spans.back().size == offset) {
    spans.back().size += out.size();
  } else {
    spans.push_back({offset, out.size()});
  }
  // Rows that are read in one go can be copied by several threads.
  if (!destinations_.empty() && std::to_address(destinations_.back().end()) == out.data()) {
    destinations_.back() = {destinations_.back().data(), destinations_.back().size() + out.size()};
  } else {
    destinations_.push_back(out);
  }
}

const std::byte* RemoteRead::Part::find_repeat(std::uint64_t offset, std::size_t size) const {
  const std::vector<ByteSpan>& spans = lookup_.spans;
  if (spans.empty() || spans.back().offset + spans.back().size != offset + size) return nullptr;
  return destinations_.back().last(size).data();
}

Lookup RemoteRead::Part::take_lookup() {
  std::uint64_t begin = ~std::uint64_t{0};
  std::uint64_t end = 0;
  for (const ByteSpan& span : lookup_.spans) {
    begin = std::min(begin, span.offset);
    end = std::max(end, span.offset + span.size);
  }
  if (end - begin >= kBytesForSpan * (lookup_.spans.size() - 1)) return std::move(lookup_);
  stretch_ = {begin, end - begin};
  stretch_bytes_.reserve(stretch_->size);
  return {lookup_.owner, lookup_.level, lookup_.round, lookup_.space, {*stretch_}};
}

void RemoteRead::Part::take_answer(BlobReader& answer, std::size_t size) {
  if (!stretch_) return scatter(answer, size);
  answer.consume(size, 1, [&](std::size_t, Bytes bytes) { stretch_bytes_ += chars_in(bytes); });
}

void RemoteRead::Part::scatter(BlobReader& answer, std::size_t size) {
  while (size > 0) {
    std::span<std::byte>& rest = destinations_[filled_];
    const std::size_t count = std::min(size, rest.size());
    answer.read(rest.first(count));
    rest = rest.subspan(count);
    size -= count;
    if (rest.empty()) ++filled_;
  }
}

void RemoteRead::Part::finish() {
  if (!stretch_) return;
  for (const ByteSpan& span : lookup_.spans) {
    BlobReader cells(bytes_in(stretch_bytes_).subspan(span.offset - stretch_->offset, span.size));
    scatter(cells, span.size);
  }
}

// Each instalment is copied out, and its memory freed, while the next is on its way.
void RemoteRead::fetch(AgentConnection& agent, const std::function<void()>& meanwhile) {
  if (parts_.empty()) return meanwhile();
  std::vector<Lookup> lookups;
  for (Part& part : parts_) lookups.push_back(part.take_lookup());
  std::vector<Instalment> instalments = cut_into_instalments(std::move(lookups));

  std::vector<std::size_t> sizes;
  const auto ask = [&](Instalment& instalment) {
    std::ranges::transform(instalment.lookups, std::back_inserter(sizes), answer_size);
    agent.send(from_worker::Read{std::move(instalment.lookups)});
  };
  ask(instalments.front());
  meanwhile();
  for (std::size_t number = 0; number < instalments.size(); ++number) {
    const Answers answers = agent.await_answers();
    const std::vector<std::size_t> answered = std::exchange(sizes, {});
    if (number + 1 < instalments.size()) ask(instalments[number + 1]);
    AnswerCursor cursor;
    for (auto place = instalments[number].places.begin(); const std::size_t size : answered) {
      const std::size_t at = cursor.pass(size);
      BlobReader answer = Answers::is_short(size)
                              ? BlobReader(bytes_in(answers.short_ones).subspan(at, size))
                              : BlobReader(answers.long_ones.at(at));
      parts_[*place++].take_answer(answer, size);
    }
    POLDER_ASSERT(cursor.is_at_end(answers));
  }
  for (Part& part : parts_) part.finish();
}

}  // namespace polder::worker
