#include "worker/connection/table_worker_side.hpp"

#include <sched.h>

#include <utility>

#include "os/process/thread_time.hpp"

namespace polder::worker {
namespace {

// Larger round buffers come in fewer copies, down to two.
constexpr std::size_t kRoomsBytes = std::size_t{8} << 20;

// With more, the others' work hides the network anyway, and each extra switch costs cold caches.
constexpr std::size_t kMostWhoMakeWay = 8;

// A wait this short costs less than a sleep and a wake-up, however little work has come before it.
// The spin budget takes it for work, so a wait that is a little longer is spun through too.
constexpr Duration kFreeSpin = std::chrono::microseconds(100);

}  // namespace

RoundBuffer TableWorkerSide::begin(const Position& position, std::size_t item_bytes) {
  const Bytes levels = std::as_bytes(std::span(position.levels));
  const std::size_t size = RoundBuffer::room_for(sizeof said_) +
                           RoundBuffer::room_for(levels.size()) + item_bytes +
                           RoundBuffer::kEmptyBytes;
  turn_ = turn_ + 1;
  Table::Room& room = free_room(size);
  table_.enlarge(room, size);
  desk_.round_buffers[index(turn_) % Table::kRoundBuffers] = room.offset;
  RoundBuffer round_buffer = table_.round_buffer_at(room.offset);
  round_buffer.add(Label::kSaid, core::bytes_of(said_));
  round_buffer.add(Label::kPosition, levels);
  return round_buffer;
}

// Once a turn is delivered, all have posted it, and so have read the round buffers of the turn
// before.
Table::Room& TableWorkerSide::free_room(std::size_t size) {
  const Turn frees_oldest = rooms_.front().turn + 1;
  const bool may_add =
      room_count_ < Table::kRoundBuffers && (room_count_ + 1) * size <= kRoomsBytes;
  if (room_count_ < 2 || (may_add && table_.delivered().turn < frees_oldest)) {
    ++room_count_;
  } else {
    await_agent(frees_oldest);
    std::rotate(rooms_.begin(), rooms_.begin() + 1, rooms_.begin() + room_count_);
  }
  rooms_[room_count_ - 1].turn = turn_;
  return rooms_[room_count_ - 1].room;
}

void TableWorkerSide::post(RoundBuffer round_buffer) {
  round_buffer.close();
  desk_.posted.turn = turn_;
  posted_last_ = table_.count_arrival(turn_);
  if (posted_last_ && serves_itself_) {
    table_.all_posted().turn = turn_;
    table_.wake(table_.all_posted());
  }
  if (posted_last_ && is_time_to_ring()) table_.ring();
  table_.wake(desk_.posted);
}

// An agent that is at work looks at the table after each delivery. Where nobody needs those, it is
// woken for several turns at once.
bool TableWorkerSide::is_time_to_ring() const {
  const Turn delivered = table_.delivered().turn;
  if (!serves_itself_) return delivered + 1 == turn_;
  return table_.idlers() > 0 || delivered + Table::kRoundBuffers / 2 == turn_;
}

void TableWorkerSide::make_way() const {
  if (crowded_ && !posted_last_ && table_.ranks().count <= kMostWhoMakeWay) ::sched_yield();
}

void TableWorkerSide::stand_aside(const Position& position) {
  RoundBuffer round_buffer = begin(position, RoundBuffer::room_for(0));
  round_buffer.add(Label::kAside, 0);
  post(round_buffer);
}

std::optional<RoundBuffer> TableWorkerSide::part_of(Rank mate, std::string_view claim) {
  await(table_.desk(mate).posted, turn_);
  const RoundBuffer part = table_.round_buffer_of(mate, turn_);
  const std::optional<Bytes> theirs = part.find(Label::kClaim);
  return theirs && chars_in(*theirs) == claim ? std::optional(part) : std::nullopt;
}

void TableWorkerSide::await_all_parts() { await(table_.all_posted(), turn_); }

RoundBuffer TableWorkerSide::delivery() {
  await_agent(turn_);
  return table_.round_buffer_at(desk_.delivery);
}

// Either the last to post sees an idler, or the first idler sees the post.
void TableWorkerSide::await_agent(Turn turn) {
  if (table_.delivered().turn >= turn) return;
  const bool is_first = table_.idlers()++ == 0;
  if (serves_itself_ && is_first &&
      table_.all_posted().turn.load() > table_.delivered().turn.load())
    table_.ring();
  await(table_.delivered(), turn);
  --table_.idlers();
}

void TableWorkerSide::end_turn() {
  if (turn_ == held_turn_) await_agent(turn_);
}

void TableWorkerSide::catch_up() {
  await_agent(turn_);
  ++said_;
}

void TableWorkerSide::await(Table::Counter& counter, Turn turn) {
  if (counter.turn >= turn) return;
  // The agent's clock is coarse, but right on average.
  const auto now = [this] { return crowded_ ? agent_clock() : Time::clock::now(); };
  const Time started = now();
  const auto has_news = [&] { return counter.turn >= turn || desk_.orders != orders_seen_; };
  const Table::Condition is_done = std::cref(has_news);
  while (counter.turn < turn) {
    if (!crowded_) spin(is_done, started);
    table_.await(counter, is_done);
    if (const std::uint64_t before = std::exchange(orders_seen_, desk_.orders);
        before != orders_seen_)
      on_orders();
  }
  waiting_ += now() - started;
}

void TableWorkerSide::spin(const Table::Condition& is_done, Time waiting_since) {
  table_.spin(is_done, waiting_since + kFreeSpin);
  if (is_done()) return;
  const Duration used = thread_cpu_time();
  spin_budget_.earn(used - std::exchange(cpu_time_after_spin_, used));
  if (spin_budget_.left() == Duration()) return;
  const Time started = Time::clock::now();
  table_.spin(is_done, started + spin_budget_.left());
  spin_budget_.spend(Time::clock::now() - started);
  cpu_time_after_spin_ = thread_cpu_time();
}

}  // namespace polder::worker
