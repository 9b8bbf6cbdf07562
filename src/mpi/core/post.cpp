#include "mpi/core/post.hpp"

#include <algorithm>

namespace polder::mpi {
namespace {

constexpr std::size_t kMostOutboxBytes = std::size_t{256} << 20;
constexpr unsigned kReceiptTags = 1U << 30;
constexpr int kMostLooksInSuperstep = 256;

bool matches(const Envelope& wanted, const Envelope& sent) {
  return wanted.context == sent.context &&
         (wanted.source == sent.source || wanted.source == MPI_ANY_SOURCE) &&
         (wanted.tag == sent.tag || (wanted.tag == MPI_ANY_TAG && sent.tag >= 0));
}

Envelope pattern(const Communicator& communicator, int source, int tag) {
  if (source != MPI_ANY_SOURCE && source != MPI_PROC_NULL) communicator.checked_rank(source);
  return {communicator.context, source, source == MPI_PROC_NULL ? MPI_ANY_TAG : tag};
}

}  // namespace

Post& post() {
  static Post& post = immortal(Post());
  return post;
}

void Post::note_look() {
  if (++looks_ > kMostLooksInSuperstep) pass_boundary();
}

void Post::clear_outbox() {
  outbox_.clear();
  parcels_.clear();
  outbox_bytes_ = 0;
  offer_.parcel_count = 0;
}

// Even malloc may come to a boundary.
void Post::withdraw_offer() {
  offer_.parcels = nullptr;
  if (offer_.parcel_count == 0) clear_outbox();
}

void Post::enqueue(int job_rank, const Header& header, const Buffer& buffer) {
  if (!std::exchange(has_offered_, true)) ask_host(gate::Request::kOffer, &offer_);
  withdraw_offer();
  auto& [place, bytes] = outbox_.try_emplace(job_rank, outbox_.size(), "").first->second;
  bytes.append(reinterpret_cast<const char*>(&header), sizeof header);
  buffer.append_to(bytes);
  outbox_bytes_ += sizeof header + buffer.size();
  parcels_.resize(outbox_.size());
  parcels_[place] = {job_rank, bytes.data(), bytes.size()};
  offer_.parcel_count = parcels_.size();
  offer_.parcels = parcels_.data();
}

void Post::send(const Communicator& communicator, int rank, int tag, const Buffer& buffer,
                int receipt_tag) {
  if (rank == MPI_PROC_NULL) return;
  const Envelope envelope{communicator.context, communicator.rank, tag, buffer.size()};
  enqueue(communicator.members[communicator.checked_rank(rank)],
          {envelope, board().rank, receipt_tag}, buffer);
  if (outbox_bytes_ > kMostOutboxBytes) pass_boundary();
}

Receiving Post::send_with_receipt(const Communicator& communicator, int rank, int tag,
                                  const Buffer& buffer) {
  const int receipt_tag = kFirstReceiptTag - static_cast<int>(receipts_++ % kReceiptTags);
  send(communicator, rank, tag, buffer, receipt_tag);
  return receive(communicator, rank, receipt_tag, {});
}

std::list<Post::Message>::iterator Post::first_match(const Envelope& wanted) {
  return std::ranges::find_if(unexpected_, [&](const Message& message) {
    return matches(wanted, message.header.envelope);
  });
}

std::optional<Envelope> Post::find(const Communicator& communicator, int source, int tag) {
  const Envelope wanted = pattern(communicator, source, tag);
  if (source == MPI_PROC_NULL) return wanted;
  const auto message = first_match(wanted);
  return message != unexpected_.end() ? std::optional(message->header.envelope) : std::nullopt;
}

Receiving Post::receive(const Communicator& communicator, int source, int tag, Buffer buffer) {
  auto receive =
      std::make_shared<Receive>(Receive{pattern(communicator, source, tag), std::move(buffer),
                                        communicator.rank, source == MPI_PROC_NULL});
  if (const auto message = first_match(receive->envelope); message != unexpected_.end()) {
    deliver(message->header, message->bytes, *receive);
    unexpected_.erase(message);
  }
  if (!receive->is_done) waiting_.push_back(receive);
  return receive;
}

void Post::cancel(const Receiving& receive) {
  note_look();
  if (waiting_.remove(receive) > 0) receive->is_done = receive->is_cancelled = true;
}

void Post::deliver(const Header& header, std::string_view bytes, Receive& receive) {
  receive.buffer.unpack(bytes);
  receive.envelope = header.envelope;
  receive.is_done = true;
  if (header.receipt_tag != 0)
    enqueue(header.sender, {{header.envelope.context, receive.own_rank, header.receipt_tag}}, {});
}

void Post::exchange(const char* waiting_call) {
  withdraw_offer();
  gate::Exchange exchange{parcels_.data(), parcels_.size(), waiting_call};
  ask_host(gate::Request::kExchange, &exchange);
  clear_outbox();
  looks_ = 0;
  match({exchange.arrived, exchange.arrived_size});
}

void Post::match(std::string_view arrived) {
  for (std::string_view rest = arrived; !rest.empty();) {
    Header header;
    rest.remove_prefix(rest.copy(reinterpret_cast<char*>(&header), sizeof header));
    const std::string_view bytes = rest.substr(0, header.envelope.size);
    rest.remove_prefix(bytes.size());
    const auto receive = std::ranges::find_if(
        waiting_, [&](const Receiving& one) { return matches(one->envelope, header.envelope); });
    if (receive == waiting_.end()) {
      unexpected_.push_back({header, std::string(bytes)});
    } else {
      deliver(header, bytes, **receive);
      waiting_.erase(receive);
    }
  }
}

}  // namespace polder::mpi
