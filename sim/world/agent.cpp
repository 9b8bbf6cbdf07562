#include "world/agent.hpp"

#include "model/codec.hpp"
#include "protocol/membership/storage_watch.hpp"
#include "protocol/seating.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Duration kWakeUp = 100us;

// How long a keeper's store outlasts its exit, as in the real agent.
constexpr Duration kLinger = 400ms;
constexpr Duration kHandover = 10s;
constexpr Duration kWaitForTheDisk = 30s;

// It keeps the original alive, because the machine still holds those bytes.
struct SpilledPiece : Buffer {
  explicit SpilledPiece(Piece piece)
      : Buffer(const_cast<Buffer&>(*piece).bytes()), original(std::move(piece)) {}
  bool is_on_disk() const override { return true; }

  Piece original;
};

}  // namespace

Agent::Agent(World& world, Host& host, Store& store, Volunteer self)
    : world_(world),
      host_(host),
      store_(store),
      member_(self.member),
      machine_(std::make_unique<Machine>(world.settings, std::move(self), world.clock.now(), heap(),
                                         std::bind_front(&Agent::table_of, this))) {
  host_.agent = this;
  if (host.disk.full || host.disk.is_dead || host.ailment != Ailment::kNone)
    strike();  // the fault outlasts the agent that it hit
  inbox_.emplace_back(input::Gauged{host.figures()});
  if (world.network.crowding) inbox_.emplace_back(input::Starved{});
  after(0s, [this] { tick(); });
}

std::vector<Rank> Agent::ranks() const {
  std::vector<Rank> ranks;
  for (const auto& [rank, worker] : workers_) ranks.push_back(rank);
  return ranks;
}

bool Agent::has_process() const { return is_alive() || world_.clock.now() < lingers_until_; }

void Agent::after(Duration delay, Action action) {
  world_.clock.after(delay, [this, action = std::move(action)]() mutable {
    if (!is_alive()) return;
    if (paused_) return put_off_.push_back(std::move(action));
    action();
  });
}

void Agent::after_even_if_exited(Duration delay, Action action) {
  world_.clock.after(delay, [this, action = std::move(action)]() mutable {
    if (is_alive() && paused_) return put_off_.push_back(std::move(action));
    if (has_process()) action();
  });
}

void Agent::post(Input input) {
  if (!is_alive()) return;
  inbox_.push_back(std::move(input));
  stir();
}

void Agent::stir() {
  if (std::exchange(turn_is_due_, true)) return;
  after(world_.random.up_to(kWakeUp), [this] {
    turn_is_due_ = false;
    turn();
  });
}

void Agent::hear(Rank rank, const FromWorker& message) {
  // Programs here have no files, so some rounds stand for a write.
  constexpr std::uint64_t kRoundsForAWrite = 500;
  const auto* sent = std::get_if<from_worker::Send>(&message);
  if (sent && mix(sent->position.ordinal(), index(rank)) % kRoundsForAWrite == 0)
    post(input::FileChanged{.follows_a_loop = true});
  post(input::WorkerSaid{rank, decode<FromWorker>(holdings_.admit(encode(message)))});
}

void Agent::pause(Duration length) {
  if (std::exchange(paused_, true)) return;
  world_.clock.after(length, [this] {
    paused_ = false;
    for (Action& action : std::exchange(put_off_, {})) after(0s, std::move(action));
  });
}

void Agent::kill_worker(Rank rank, bool is_from_outside) {
  if (const auto worker = workers_.extract(rank)) worker.mapped()->agent_side().dismiss(rank);
  post(input::WorkerEnded{
      .rank = rank,
      .killed = is_from_outside,
      .how = is_from_outside ? "was killed by SIGKILL" : "was killed by SIGBUS"});
}

void Agent::strike() {
  if (!struck_at) struck_at = world_.clock.now();
  ailing = true;
}

void Agent::die() {
  if (!is_alive()) return;
  for (Observer* observer : world_.observers) observer->on_death(*this);
  holdings_.freeze();
  host_.agent = nullptr;
  machine_.reset();
  workers_.clear();
  inbox_.clear();
  disk_queue_.clear();
  put_off_.clear();
}

void Agent::tick() {
  for (const auto& table : tables()) table->agent_side().tell_lead();
  turn();
  if (is_alive()) await_tick();
}

void Agent::await_tick() {
  const Time due = tick_due_ = std::max(machine_->next_turn(), world_.clock.now());
  after(due - world_.clock.now(), [this, number = ++ticks_] {
    if (number == ticks_) tick();
  });
}

// An observer may kill the agent between any two effects.
void Agent::turn() {
  const Time now = world_.clock.now();
  const bool was_due = std::exchange(turn_is_due_, true);  // this is it, for whatever is collected
  for (const auto& table : tables()) {
    if (table->agent_side().is_due()) table->agent_side().collect();
  }
  turn_is_due_ = was_due;
  for (Input& input : std::exchange(inbox_, {})) {
    for (Observer* observer : world_.observers) {
      observer->on_input(*this, input);
      if (!is_alive()) return;
    }
    machine_->handle(std::move(input), now);
  }
  for (Effect& effect : machine_->advance(now)) {
    for (Observer* observer : world_.observers) {
      observer->on_effect(*this, effect);
      if (!is_alive()) return;
    }
    std::visit([this](auto& known) { carry_out(known); }, effect);
    if (!is_alive()) return;
  }
  for (Observer* observer : world_.observers) {
    if (is_alive()) observer->on_turn(*this);
  }
  for (const auto& table : tables()) {
    if (table->agent_side().is_behind()) stir();
  }
  if (is_alive() && machine_->next_turn() < tick_due_) await_tick();
}

std::vector<std::shared_ptr<SeatTable>> Agent::tables() const {
  std::vector<std::shared_ptr<SeatTable>> tables;
  for (const auto& [seat, weak] : tables_) {
    if (auto table = weak.lock()) tables.push_back(std::move(table));
  }
  return tables;
}

const Table* Agent::table_of(Rank rank) const {
  const auto worker = workers_.find(rank);
  return worker == workers_.end() ? nullptr : worker->second->table();
}

void Agent::carry_out(effect::Transmit& transmit) {
  world_.network.transmit(*this, std::move(transmit));
}

void Agent::carry_out(effect::StartWorker& start) {
  const Seating seating(world_.settings.shape, world_.settings.machines);
  const Seat seat = seating.seat_of(start.rank);
  std::shared_ptr<SeatTable> table = tables_[seat].lock();
  if (start.rank == seating.ranks(seat).first || !table) {  // a kill may have taken it
    tables_[seat] = table = std::make_shared<SeatTable>(*this, seating.ranks(seat),
                                                        std::bind_front(&Agent::hear, this));
  }
  const auto worker = std::make_shared<Worker>(*this, start.rank, std::move(table));
  workers_[start.rank] = worker;
  worker->start();
}

void Agent::carry_out(effect::StopWorker& stop) { workers_.erase(stop.rank); }

void Agent::carry_out(effect::TellWorker& tell) {
  const auto worker = workers_.find(tell.rank);
  if (worker == workers_.end() || worker->second->agent_side().carry(tell.rank, tell.message))
    return;
  worker->second->tell(decode<ToWorker>(Holdings::release(encode(tell.message))));
}

void Agent::carry_out(effect::Transact& transact) {
  store_.port_of(*this).transact(std::move(transact.transaction));
}

void Agent::carry_out(effect::ListStore& list) { store_.port_of(*this).list(list.prefix); }

void Agent::carry_out(effect::ChooseKeepers& choice) {
  store_.choose_keepers(choice.keepers);
  store_.port_of(*this).after(0s, [block = std::move(choice.block)](store::StoreAccess& access) {
    access.set_block(block);
  });
}

void Agent::carry_out(effect::WriteFile& write) {
  use_disk([this, file = Disk::File{write.file, Holdings::release(std::move(write.image))}] {
    if (host_.disk.full) return post(input::DiskFailed{"No space left on device"});
    host_.disk.erase(file.name);
    host_.disk.files.push_back(file);
    post(input::FileWritten{file.name});
  });
}

void Agent::carry_out(effect::ReadFile& read) {
  use_disk([this, read] {
    const Disk::File* file = host_.disk.find(read.file);
    if (file == nullptr && world_.archive) file = world_.archive->find(read.file);
    if (file == nullptr) return post(input::FileRead{read.file, std::nullopt});
    post(input::FileRead{read.file, read.in_place ? file->image : holdings_.admit(file->image)});
  });
}

void Agent::carry_out(effect::DeleteFile& deletion) {
  use_disk([this, name = deletion.file] { host_.disk.erase(name); });
}

void Agent::carry_out(effect::WriteRecord& write) {
  use_disk([this, write = std::move(write)] {
    if (host_.disk.full) return post(input::DiskFailed{"No space left on device"});
    host_.disk.record = write.record;
    post(input::RecordWritten{write.record});
  });
}

void Agent::carry_out(effect::WriteCauses& write) {
  const std::vector<PodStatus> pods =
      write.is_for_archive && world_.archive ? status().pods : std::vector<PodStatus>();
  const ViewNumber view = pods.empty() ? ViewNumber{} : pods.front().view.number;
  use_disk([this, view, write = std::move(write)] {
    if (host_.disk.full) return post(input::DiskFailed{"No space left on device"});
    host_.disk.write(write);
    if (write.is_for_archive && world_.archive) world_.archive->write(write, view);
    post(input::CausesWritten{});
  });
}

void Agent::carry_out(effect::Spill& spill) {
  use_disk([this, spill = std::move(spill)] {
    if (host_.disk.full) return post(input::DiskFailed{"No space left on device"});
    Blob copies;
    for (const Piece& piece : spill.pieces) copies.push_back(std::make_shared<SpilledPiece>(piece));
    post(input::Spilled{spill.seat, spill.pieces, std::move(copies)});
  });
}

// An agent that exits by itself finishes its writes first.
void Agent::carry_out(effect::Exit& exit) {
  if (host_.disk.is_dead) disk_queue_.clear();
  for (const Action& operation : std::exchange(disk_queue_, {})) operation();
  if (exit.once_printed && !host_.disk.full && !host_.disk.is_dead)
    host_.disk.record = exit.once_printed;
  host_.refuses = true;
  host_.quarantine.note_exit(exit.sickness, !exit.ending, world_.clock.now());
  const bool hands_over = !exit.ending || exit.ending->outcome == Outcome::kUnknown;
  lingers_until_ =
      world_.clock.now() + (hands_over && store_.is_kept_by(*this) ? kHandover : kLinger);
  die();
}

void Agent::use_disk(Action operation) {
  disk_queue_.push_back(std::move(operation));
  if (disk_queue_.size() == 1) finish_disk_operation();
}

void Agent::tell_of_standstill(Duration length) {
  if (length <= kDiskStandsAfter) return;
  after(kDiskStandsAfter, [this] { post(input::DiskStands{true}); });
  for (Duration waited = kWaitForTheDisk; waited < length; waited += 1s)
    after(waited, [this] { post(input::DiskFailed{"it has not answered", false, true}); });
  after(length, [this] { post(input::DiskStands{false}); });
}

void Agent::finish_disk_operation() {
  if (host_.disk.is_dead) {
    for (Observer* observer : world_.observers) observer->on_use_of_a_dead_disk(host_);
    return tell_of_standstill(10min);
  }
  const Duration hung = std::max(host_.disk.hung_until, world_.clock.now()) - world_.clock.now();
  tell_of_standstill(hung);
  after(hung + world_.random.up_to(world_.weather.disk), [this] {
    disk_queue_.front()();
    disk_queue_.pop_front();
    if (!disk_queue_.empty()) finish_disk_operation();
  });
}

}  // namespace polder::sim
