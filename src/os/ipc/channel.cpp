#include "os/ipc/channel.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdlib>
#include <deque>

#include "model/codec.hpp"
#include "os/descriptor.hpp"
#include "os/ipc/envelope.hpp"
#include "os/ipc/shared_table.hpp"

namespace polder {
namespace {

// The same end as the lifeline brings, whichever notices first.
[[noreturn]] void die_with_agent() {
  ::raise(SIGKILL);
  std::abort();
}

// Has the kernel kill this process when the agent's end of the pipe closes. Unlike a parent-death
// signal, this also reaches a program that a script has started.
void tie_to_lifeline() {
  checked(::fcntl(kLifelineFd, F_SETOWN, ::getpid()), "cannot watch the agent");
  checked(::fcntl(kLifelineFd, F_SETSIG, SIGKILL), "cannot watch the agent");
  checked(::fcntl(kLifelineFd, F_SETFL, O_ASYNC), "cannot watch the agent");
  pollfd lifeline{.fd = kLifelineFd};
  if (::poll(&lifeline, 1, 0) > 0) die_with_agent();
}

// Lives as long as any borrowed piece, because the agent ends all loans when the sockets close.
struct Line {
  const Descriptor from_agent{kToWorkerFd};
  const Descriptor to_agent{kFromWorkerFd};
  const Mapping arena{Descriptor(kArenaFd).get()};

  std::mutex mutex;
  std::vector<std::uint64_t> released;
};

class Borrowed : public Buffer {
 public:
  Borrowed(std::span<std::byte> bytes, std::shared_ptr<Line> line)
      : Buffer(bytes), line_(std::move(line)) {}
  ~Borrowed() override {
    const std::scoped_lock lock(line_->mutex);
    line_->released.push_back(*line_->arena.offset_of(*this));
  }

 private:
  std::shared_ptr<Line> line_;
};

class Cold : public Borrowed {
 public:
  Cold(const Slot& slot, const std::shared_ptr<Line>& line)
      : Borrowed(line->arena.at(slot.offset, kMaxPieceBytes), line),
        arena_(line->arena),
        slot_(slot) {}
  void warm() override {
    std::call_once(warmed_, [&] { arena_.prepare(slot_, size()); });
  }

 private:
  const Mapping& arena_;
  Slot slot_;
  std::once_flag warmed_;
};

// Granted slots of one size class. The target doubles whenever the stock runs dry, and each message
// asks for what is missing, so a steady program soon stops waiting for grants.
struct Stock {
  std::vector<Slot> slots;
  std::size_t asked = 0;
  std::size_t target = 0;
};

class Channel : public Port {
 public:
  Channel(bool has_table, std::optional<Rank> desk) : desk_(desk) {
    if (has_table) table_.emplace(Descriptor(kTableFd), Descriptor(kBellFd));
  }

  Table* table() override { return table_ ? &*table_ : nullptr; }

  std::shared_ptr<Buffer> allocate(std::size_t size) override {
    if (size < kMinAttachedBytes) return heap().allocate(size);
    POLDER_ASSERT(size <= kMaxPieceBytes);
    const Slot slot = take_slot(size_class_of(size));
    return std::make_shared<Borrowed>(line_->arena.prepare(slot, size), line_);
  }

  std::shared_ptr<Buffer> allocate_cold() override {
    return std::make_shared<Cold>(take_slot(size_class_of(kMaxPieceBytes)), line_);
  }

  void send(FromWorker message) override {
    Frame frame = encode(message);
    Envelope envelope{.header = std::move(frame.header)};
    for (Piece& piece : frame.attachments) {
      if (!line_->arena.offset_of(*piece)) piece = copy_of(*piece, *this);
      envelope.attachments.push_back({*line_->arena.offset_of(*piece),
                                      static_cast<std::uint32_t>(piece->size()),
                                      piece->known_digest()});
    }
    post(std::move(envelope));
    if (desk_ && is_urgent(message)) table_->ring();
  }

  ToWorker receive() override {
    while (inbox_.empty()) open(next_envelope());
    ToWorker message = std::move(inbox_.front());
    inbox_.pop_front();
    return message;
  }

 private:
  bool is_urgent(const FromWorker& message) {
    if (const auto* part = std::get_if<from_worker::Send>(&message)) return note_sent(*part);
    return !std::holds_alternative<from_worker::Footprint>(message) &&
           !std::holds_alternative<from_worker::Account>(message);
  }

  // Returns whether the seat's round is complete, before which the agent can do nothing with it.
  // In a round of the pod, the last to post at the table rings.
  bool note_sent(const from_worker::Send& part) {
    const std::size_t level = index(part.level);
    if (level + 1 == part.position.levels.size()) return false;
    const Round round = part.position[part.level].sent;
    table_->desk(*desk_).sent.at(level) = round;
    for (const Rank mate : table_->ranks()) {
      if (table_->desk(mate).sent.at(level) < round) return false;
    }
    return true;
  }

  Slot take_slot(std::size_t size_class) {
    Stock& stock = stocks_[size_class];
    if (stock.slots.empty()) {
      stock.target =
          std::clamp<std::size_t>(2 * stock.target, 2, kMaxStockBytes / slot_bytes(size_class));
      post({});
      if (desk_) table_->ring();
      while (stock.slots.empty()) open(next_envelope());
    }
    const Slot slot = stock.slots.back();
    stock.slots.pop_back();
    return slot;
  }

  void post(Envelope envelope) {
    for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
      Stock& stock = stocks_[size_class];
      const std::size_t missing = stock.target - stock.slots.size() - stock.asked;
      envelope.wanted[size_class] = static_cast<std::uint32_t>(missing);
      stock.asked += missing;
    }
    {
      const std::scoped_lock lock(line_->mutex);
      envelope.released.swap(line_->released);
    }
    write(seal(envelope));
  }

  void write(std::string_view bytes) {
    while (!bytes.empty()) {
      pollfd socket{.fd = line_->to_agent.get(), .events = POLLOUT};
      const ssize_t count =
          ::send(socket.fd, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
      if (count < 0 && errno != EINTR && errno != EAGAIN) die_with_agent();
      if (count > 0) bytes.remove_prefix(static_cast<std::size_t>(count));
      if (desk_) table_->desk(*desk_).has_written = true;
      if (bytes.empty()) return;
      if (desk_) table_->ring();
      ::poll(&socket, 1, -1);
    }
  }

  Envelope next_envelope() {
    while (true) {
      if (auto envelope = reader_.next()) return std::move(*envelope);
      const ssize_t count = reader_.read_from(line_->from_agent.get());
      if (count == 0 || (count < 0 && errno != EINTR)) die_with_agent();
    }
  }

  void open(const Envelope& envelope) {
    for (const Slot& slot : envelope.granted) {
      Stock& stock = stocks_.at(slot.size_class);
      stock.slots.push_back(slot);
      --stock.asked;
    }
    if (envelope.header.empty()) return;
    std::vector<Piece> attachments;
    for (const Reference& reference : envelope.attachments) {
      attachments.push_back(
          std::make_shared<Borrowed>(line_->arena.at(reference.offset, reference.size), line_));
      if (reference.digest) attachments.back()->adopt_digest(*reference.digest);
    }
    inbox_.push_back(decode<ToWorker>(envelope.header, attachments));
  }

  std::shared_ptr<Line> line_ = std::make_shared<Line>();
  std::optional<SharedTable> table_;
  std::optional<Rank> desk_;  // if the agent does not watch the socket
  EnvelopeReader reader_;
  std::array<Stock, kSizeClasses> stocks_;
  std::deque<ToWorker> inbox_;  // messages may come while allocate() waits for a grant
};

}  // namespace

std::unique_ptr<Port> connect_to_agent() {
  const char* version = std::getenv(kChannelVariable);
  if (version == nullptr) return nullptr;
  if (version != kChannelVersion) {
    throw UsageError("this program was built with another version of Polder: build it again");
  }
  ::unsetenv(kChannelVariable);  // programs that this one starts are not workers
  const bool has_table = std::getenv(kTableVariable) != nullptr;
  ::unsetenv(kTableVariable);
  std::optional<Rank> desk;
  if (const char* rank = std::getenv(kDeskVariable)) desk = static_cast<Rank>(std::stoul(rank));
  ::unsetenv(kDeskVariable);
  for (int fd = kArenaFd; fd <= (has_table ? kBellFd : kLifelineFd); ++fd) {
    if (::fcntl(fd, F_SETFD, FD_CLOEXEC) < 0) {
      throw UsageError(
          "the channel to the agent is closed: a wrapper around this program must pass on the "
          "file descriptors that it inherits");
    }
  }
  tie_to_lifeline();
  ::signal(SIGINT, SIG_IGN);  // Ctrl-C reaches the whole process group, and means "save first"
  return std::make_unique<Channel>(has_table, desk);
}

}  // namespace polder
