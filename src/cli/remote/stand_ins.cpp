#include "cli/remote/stand_ins.hpp"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>

#include "agent/disk/folder.hpp"
#include "cli/remote/writers.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

// The limit counts threads too, and does not bind root.
void make_room_for_tasks(std::size_t machines, std::size_t block_size) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NPROC, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NPROC, &limit);
  const std::size_t blocks = (machines + block_size - 1) / block_size;
  const std::size_t least = blocks * (Writers::threads_for(block_size) + 2);  // with one login
  if (limit.rlim_max > least || ::geteuid() == 0) return;
  throw UsageError(
      fmt::format("launching {} machines takes over {} threads here, and `ulimit -Hu` allows {}. "
                  "Have that raised, or give a lower --logins",
                  machines, least, limit.rlim_max));
}

fs::path folder_of(const fs::path& job, std::size_t slot) { return job / fmt::format("m{}", slot); }

}  // namespace

std::set<std::size_t> end_orphaned_stand_ins(const fs::path& job) {
  std::set<std::size_t> slots;
  std::set<pid_t> stand_ins;
  for (const auto& [slot, folder] : machine_directories(job)) {
    const std::optional<pid_t> holder = DirectoryLock::holder(folder);
    if (!holder) continue;
    slots.insert(slot);
    if (stand_ins.contains(*holder)) continue;
    if (DirectoryLock::is_open_in(*holder, folder)) {
      stand_ins.insert(*holder);
    } else if (!await_exit([&folder = folder] { return !DirectoryLock::is_held(folder); })) {
      throw UsageError(fmt::format(
          "{} is still in use on {}. Give this command there, or once that host is down",
          folder.string(), read_report(folder).value_or(AgentReport{.host = "another host"}).host));
    }
  }
  for (const pid_t stand_in : stand_ins) ::killpg(stand_in, SIGKILL);
  for (const std::size_t slot : slots) const DirectoryLock has_exited(folder_of(job, slot));
  return slots;
}

StandIns::StandIns(const fs::path& job, std::size_t machines, std::size_t block_size)
    : job_(job), block_size_(block_size) {
  make_room_for_tasks(machines, block_size);
  grow_to(machines);
}

void StandIns::grow_to(std::size_t machines) {
  while (machines_.size() < machines) machines_.push_back({folder_of(job_, machines_.size())});
}

std::vector<std::size_t> StandIns::taken_up_in(std::size_t block) const {
  std::vector<std::size_t> slots;
  const std::size_t end = std::min(machines_.size(), (block + 1) * block_size_);
  for (std::size_t slot = block * block_size_; slot < end; ++slot) {
    if (is_taken_up(slot)) slots.push_back(slot);
  }
  return slots;
}

std::size_t StandIns::machine_count() const {
  return std::ranges::count(machines_, true, &Machine::is_taken_up);
}

StandIns::Block StandIns::start(std::size_t block) {
  std::vector<std::string> command{own_program(), "stand-in"};
  // Also of the machines that may be added later.
  for (std::size_t place = 0; place < block_size_; ++place)
    command.push_back("--dir=" + folder_of(job_, block * block_size_ + place).string());
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
          "cannot make a socket for a stand-in");
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  return {processes_.start(command, theirs.get()), Tether(std::move(ours))};
}

void StandIns::take_up(std::size_t slot) {
  recall(slot);
  const std::size_t block = slot / block_size_;
  if (!blocks_.contains(block)) blocks_.emplace(block, start(block));
  blocks_.at(block).tether.send(
      {.kind = Note::Kind::kAssigned, .place = static_cast<std::uint32_t>(slot % block_size_)});
  machines_[slot].is_taken_up = true;
}

std::vector<StandIns::End> StandIns::wait(Duration patience) {
  const std::map<pid_t, ProcessEnd> exits = processes_.wait(patience);
  std::vector<End> ends;
  const auto note_end = [&](End end) {
    machines_[end.slot].is_taken_up = false;
    recall(end.slot);
    ends.push_back(end);
  };
  std::set<std::size_t> reporters;
  for (auto& [number, block] : blocks_) {
    for (const Note& note : block.tether.receive()) {
      const std::size_t slot = number * block_size_ + note.place;
      if (note.kind == Note::Kind::kEnded) note_end({slot, note.exit, note.has_lost_host});
      if (note.kind == Note::Kind::kReported) reporters.insert(slot);
    }
    const auto exit = exits.find(block.process);
    if (exit == exits.end()) continue;
    for (const std::size_t slot : taken_up_in(number))
      note_end({.slot = slot, .was_killed = exit->second.signal != 0});
  }
  for (const std::size_t slot : reporters) {
    if (!is_taken_up(slot)) continue;
    if (std::optional<AgentReport> report = read_report(directory(slot)))
      machines_[slot].last = {.report = std::move(*report)};
  }
  // A stand-in with no machine ends when its tether does.
  std::erase_if(blocks_, [&](const auto& entry) { return taken_up_in(entry.first).empty(); });
  if (!ends.empty()) processes_.relay_waiting_messages();
  return ends;
}

std::vector<MachineStatus> StandIns::statuses() const {
  std::map<std::size_t, Holder> holders;
  for (const auto& [number, block] : blocks_)
    holders[number] = {block.process, state_of_process(block.process)};
  std::vector<MachineStatus> all;
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    const Machine& machine = machines_[slot];
    if (!machine.last) continue;
    all.push_back(machine.is_taken_up ? status_of(machine.directory, machine.last->report,
                                                  holders.at(slot / block_size_))
                                      : *machine.last);
  }
  return all;
}

void StandIns::signal_all(int number) const {
  for (const auto& [_, block] : blocks_) ::kill(block.process, number);
}

void StandIns::abandon(const std::function<bool(std::size_t)>& is_hopeless) {
  for (const auto& [number, block] : blocks_) {
    if (std::ranges::all_of(taken_up_in(number), is_hopeless))
      processes_.kill_group_of(block.process);
  }
}

}  // namespace polder::remote
