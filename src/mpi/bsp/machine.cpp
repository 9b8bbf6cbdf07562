#include "mpi/bsp/machine.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "mpi/core/collectives.hpp"

namespace polder::mpi {
namespace {

constexpr std::size_t kAlignment = alignof(std::max_align_t);

void append_padded(std::string& batch, const void* bytes, std::size_t size) {
  batch.append(static_cast<const char*>(bytes), size).append(-size % kAlignment, '\0');
}

std::span<char> take_padded(std::span<char>& rest, std::size_t size) {
  return std::exchange(rest, rest.subspan(size + -size % kAlignment)).first(size);
}

void take_greatest(const Communicator& processes, std::span<int> numbers) {
  const Buffer buffer(numbers.data(), std::ssize(numbers), MPI_INT);
  buffer.unpack(reduce(processes, buffer.packed(), combination(MPI_MAX, MPI_INT)));
}

}  // namespace

std::string& BspMachine::add(int process, const Order& order) {
  if (process < 0 || process >= processes_.size())
    fail("there is no process %d among %d", process, processes_.size());
  if (order.offset < 0 || order.size < 0) fail("the offset or the size is negative");
  append_padded(outgoing_[process], &order, sizeof order);
  return outgoing_[process];
}

void BspMachine::put(int process, const void* source, const void* area, int offset, int size) {
  if (size == 0) return;
  const Order order{Order::Kind::kPut, registrations_.number_of(area), offset, size};
  append_padded(add(process, order), source, size);
}

void BspMachine::get(int process, const void* area, int offset, void* target, int size) {
  if (size == 0) return;
  add(process, {Order::Kind::kGet, registrations_.number_of(area), offset, size});
  get_targets_[process].emplace_back(static_cast<char*>(target), size);
}

void BspMachine::send(int process, const void* tag, const void* payload, int size) {
  std::string& batch = add(process, {Order::Kind::kSend, 0, tag_size_, size});
  append_padded(batch, tag, tag_size_);
  append_padded(batch, payload, size);
}

int BspMachine::exchange_tag_size(int size) {
  if (size < 0) fail("the size %d is negative", size);
  return std::exchange(next_tag_size_, size);
}

BspMachine::Message BspMachine::take() {
  if (queue_.empty()) fail("the queue is empty");
  const Message message = queue_.front();
  queue_.pop_front();
  queued_bytes_ -= message.payload.size();
  return message;
}

bool BspMachine::agree(bool is_last) {
  const std::array<std::pair<const char*, int>, 4> shared{
      {{"bsp_end", is_last},
       {"bsp_push_reg", registrations_.push_count()},
       {"bsp_pop_reg", registrations_.pop_count()},
       {"bsp_set_tagsize", next_tag_size_}}};
  std::vector<int> greatest;
  for (const auto& [call, value] : shared) greatest.push_back(value);
  greatest.push_back(!get_targets_.empty());
  take_greatest(processes_, greatest);
  for (std::size_t at = 0; at < shared.size(); ++at) {
    if (greatest[at] != shared[at].second)
      fail("the processes have not called %s alike in this superstep", shared[at].first);
  }
  return greatest.back() != 0;
}

void BspMachine::for_each_order(const auto& visit) {
  for (auto& [process, batch] : incoming_) {
    for (std::span<char> rest = batch; !rest.empty();) {
      const auto& order = *reinterpret_cast<const Order*>(take_padded(rest, sizeof(Order)).data());
      Message bytes;
      if (order.kind == Order::Kind::kSend) bytes.tag = take_padded(rest, order.offset);
      if (order.kind != Order::Kind::kGet) bytes.payload = take_padded(rest, order.size);
      visit(process, order, bytes);
    }
  }
}

void BspMachine::answer_gets() {
  Batches given;
  for_each_order([&](int process, const Order& order, const Message&) {
    if (order.kind != Order::Kind::kGet) return;
    const std::span<char> part = registrations_.part_of(order.area, order.offset, order.size);
    given[process].append(part.data(), part.size());
  });
  Stage stage(processes_);
  for (const auto& [process, bytes] : given) stage.send(process, Buffer(bytes));
  Batches got;
  for (const auto& [process, targets] : get_targets_) {
    std::string& room = got[process];
    for (const std::span<char> target : targets) room.append(target.size(), '\0');
    stage.receive(process, Buffer(room));
  }
  stage.finish();
  for (const auto& [process, targets] : std::exchange(get_targets_, {})) {
    std::string_view rest = got[process];
    for (const std::span<char> target : targets)
      rest.remove_prefix(rest.copy(target.data(), target.size()));
  }
}

void BspMachine::sync(bool is_last) {
  // A process may be one superstep ahead, but not two.
  const int tag = kFirstBatchTag - std::exchange(is_odd_superstep_, !is_odd_superstep_);
  for (const auto& [process, batch] : std::exchange(outgoing_, {}))
    post().send(processes_, process, tag, Buffer(batch));
  // Each boundary delivers all that is on its way, so a batch is here once its sender has agreed.
  const bool has_gets = agree(is_last);
  queue_.clear();
  queued_bytes_ = 0;
  tag_size_ = next_tag_size_;
  incoming_.clear();
  while (const std::optional<Envelope> next = post().find(processes_, MPI_ANY_SOURCE, tag)) {
    incoming_[next->source].resize(next->size);
    post().receive(processes_, next->source, tag, Buffer(incoming_[next->source]));
  }
  if (has_gets) answer_gets();
  for_each_order([&](int, const Order& order, const Message& bytes) {
    if (order.kind == Order::Kind::kPut) {
      std::copy_n(bytes.payload.data(), order.size,
                  registrations_.part_of(order.area, order.offset, order.size).data());
    } else if (order.kind == Order::Kind::kSend) {
      queue_.push_back(bytes);
      queued_bytes_ += order.size;
    }
  });
  registrations_.apply([&](std::span<int> numbers) { take_greatest(processes_, numbers); });
}

}  // namespace polder::mpi
