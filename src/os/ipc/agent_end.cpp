#include "os/ipc/agent_end.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include "model/codec.hpp"

namespace polder {

AgentEnd::AgentEnd(asio::io_context& loop, Arena& arena, Descriptors descriptors, Handlers handlers)
    : arena_(arena),
      handlers_(std::move(handlers)),
      to_worker_(loop, descriptors.to_worker.release()),
      from_worker_(loop),
      unwatched_(std::move(descriptors.from_worker)),
      lifeline_(std::move(descriptors.lifeline)) {
  checked(::fcntl(unwatched_.get(), F_SETFL, O_NONBLOCK), "cannot make a worker's channel");
}

void AgentEnd::watch() {
  if (!unwatched_) return;
  from_worker_.assign(unwatched_.release());
  await_input();
}

void AgentEnd::send(const ToWorker& message) {
  if (!to_worker_.is_open()) return;
  Frame frame = encode(message);
  Envelope envelope{.header = std::move(frame.header)};
  for (Piece& piece : frame.attachments) envelope.attachments.push_back(lend(std::move(piece)));
  post(std::move(envelope));
}

void AgentEnd::drain() {
  while (!is_shut() && read()) continue;
}

void AgentEnd::shut() {
  lifeline_ = {};
  to_worker_.close();
  watch();  // for the end of its loans
}

void AgentEnd::await_input() {
  from_worker_.async_wait(asio::posix::descriptor_base::wait_read,
                          [self = shared_from_this()](std::error_code error) {
                            if (!error) self->read();
                            if (self->from_worker_.is_open()) self->await_input();
                          });
}

// Returns whether anything came.
bool AgentEnd::read() {
  if (!unwatched_ && !from_worker_.is_open()) return false;
  if (is_shut()) reader_ = {};
  const ssize_t count =
      reader_.read_from(unwatched_ ? unwatched_.get() : from_worker_.native_handle());
  if (count == 0 || (count < 0 && errno != EAGAIN)) {
    unwatched_ = {};
    from_worker_.close();
    to_worker_.close();
    loans_.clear();
  }
  while (!is_shut()) {
    std::optional<FromWorker> message;
    try {
      const std::optional<Envelope> envelope = reader_.next();
      if (!envelope) break;
      message = open(*envelope);
    } catch (const Malformed&) {
      handlers_.on_garbled();
      shut();
    }
    if (message) handlers_.on_message(std::move(*message));
  }
  return count > 0;
}

std::optional<FromWorker> AgentEnd::open(const Envelope& envelope) {
  std::vector<Piece> attachments;
  for (const Reference& reference : envelope.attachments) attachments.push_back(resolve(reference));
  for (const std::uint64_t offset : envelope.released) {
    const auto loan = find_loan(offset);
    if (--loan->second.count == 0) loans_.erase(loan);
  }
  for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
    const std::size_t wanted = std::size_t{wanted_[size_class]} + envelope.wanted[size_class];
    if (wanted * slot_bytes(size_class) > kMaxStockBytes) throw Malformed("it wants too much");
    wanted_[size_class] = static_cast<std::uint32_t>(wanted);
  }
  if (!envelope.header.empty()) return decode<FromWorker>(envelope.header, attachments);
  post({});
  return std::nullopt;
}

AgentEnd::Loans::iterator AgentEnd::find_loan(std::uint64_t offset) {
  const auto loan = loans_.find(offset);
  if (loan == loans_.end()) throw Malformed("it names memory that was not lent");
  return loan;
}

// A piece that comes again, as in successive snapshots, is the same object and keeps its digest.
Piece AgentEnd::resolve(const Reference& reference) {
  Loan& loan = find_loan(reference.offset)->second;
  if (reference.size == 0) throw Malformed("a piece is empty");
  if (std::exchange(loan.blank, false) && reference.size < loan.piece->size()) {
    loan.piece = blob_over(loan.piece->bytes().first(reference.size), loan.piece).front();
  }
  if (reference.size != loan.piece->size()) throw Malformed("a piece has the wrong size");
  if (reference.digest) loan.piece->adopt_digest(*reference.digest);
  return loan.piece;
}

Reference AgentEnd::lend(Piece piece) {
  if (!arena_.offset_of(*piece)) piece = copy_of(*piece, arena_);
  const Reference reference{*arena_.offset_of(*piece), static_cast<std::uint32_t>(piece->size()),
                            piece->known_digest()};
  Loan& loan = loans_[reference.offset];
  loan.piece = std::move(piece);
  ++loan.count;
  return reference;
}

void AgentEnd::post(Envelope envelope) {
  for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
    for (; wanted_[size_class] > 0; --wanted_[size_class]) {
      auto [slot, holder] = arena_.reserve(size_class);
      loans_[slot.offset] = {.piece = std::move(holder), .count = 1, .blank = true};
      envelope.granted.push_back(slot);
    }
  }
  // The worker takes from the back, which should be the slot that was used last.
  std::ranges::reverse(envelope.granted);
  unsent_.push_back(seal(envelope));
  if (unsent_.size() == 1) write();
}

void AgentEnd::write() {
  while (!unsent_.empty()) {
    const std::string_view rest = std::string_view(unsent_.front()).substr(sent_);
    const ssize_t count =
        ::send(to_worker_.native_handle(), rest.data(), rest.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && errno == EAGAIN) {
      to_worker_.async_wait(asio::posix::descriptor_base::wait_write,
                            [self = shared_from_this()](std::error_code) { self->write(); });
      return;
    }
    sent_ += count < 0 ? rest.size() : static_cast<std::size_t>(count);  // or nobody listens
    if (sent_ == unsent_.front().size()) {
      unsent_.pop_front();
      sent_ = 0;
    }
  }
}

}  // namespace polder
