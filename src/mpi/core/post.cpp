#include "mpi/core/post.hpp"

#include <algorithm>

namespace polder::mpi {
namespace {

constexpr std::size_t kMostOutboxBytes = std::size_t{256} << 20;
constexpr unsigned kReceiptTags = 1U << 30;

// So that a standstill comes even if some ranks never wait for the one that rests.
constexpr int kMostPacedCalls = 8192;
constexpr int kMostBoundariesBeforeWork = 32;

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

void Post::note(std::uint64_t event) {
  pacer_.end_work();
  pacer_.note(event);
  Call::at_return([] { post().end_call(); });
  if (board().is_paced && (board().has_new_lines || paced_calls_ > kMostPacedCalls))
    require_order();
}

void Post::require_order() {
  Call::at_return([] { post().end_call(); });
  board().needs_order = call_needs_order_ = true;
  while (board().is_paced) exchange(Call::name());
}

void Post::end_call() {
  call_needs_order_ = false;
  if (!board().is_paced) return;
  ++paced_calls_;
  if (pacer_.is_long_work_next()) {
    for (int left = kMostBoundariesBeforeWork;
         left > 0 && (!outbox_.empty() || board().others_talk); --left)
      pass_boundary();
  }
  pacer_.begin_work();
}

void Post::enqueue(int job_rank, const Header& header, const Buffer& buffer) {
  std::string& bytes = outbox_[job_rank];
  bytes.append(reinterpret_cast<const char*>(&header), sizeof header);
  buffer.append_to(bytes);
  outbox_bytes_ += sizeof header + buffer.size();
}

void Post::send(const Communicator& communicator, int rank, int tag, const Buffer& buffer,
                int receipt_tag) {
  if (rank == MPI_PROC_NULL) return;
  note(rank);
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
  if (source == MPI_ANY_SOURCE) require_order();
  const Envelope wanted = pattern(communicator, source, tag);
  if (source == MPI_PROC_NULL) return wanted;
  const auto message = first_match(wanted);
  return message != unexpected_.end() ? std::optional(message->header.envelope) : std::nullopt;
}

Receiving Post::receive(const Communicator& communicator, int source, int tag, Buffer buffer) {
  note(~source);
  if (source == MPI_ANY_SOURCE) require_order();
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
  std::vector<gate::Parcel> parcels;
  for (const auto& [rank, bytes] : outbox_) parcels.push_back({rank, bytes.data(), bytes.size()});
  gate::Exchange exchange{parcels.data(), parcels.size(), waiting_call,
                          board().is_paced && !call_needs_order_ && !pacer_.is_long_work_next()};
  ask_host(gate::Request::kExchange, &exchange);
  outbox_.clear();
  outbox_bytes_ = 0;

  if (std::exchange(standstills_, board().standstills) != board().standstills) {
    paced_calls_ = 0;
    unexpected_.sort(
        [](const Message& a, const Message& b) { return a.header.sender < b.header.sender; });
  }
  match({exchange.arrived, exchange.arrived_size});
  board().needs_order =
      call_needs_order_ || std::ranges::any_of(waiting_, [](const Receiving& one) {
        return one->envelope.source == MPI_ANY_SOURCE;
      });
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
