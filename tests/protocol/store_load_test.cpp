// The ledger of a forecast's inputs at 64x64, on hosts that leave an agent a fiftieth of a core.
// One block is whole. Of the others only the envoys are here, and they speak for their members.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "model/memory_store.hpp"
#include "protocol/store/store_access.hpp"

namespace polder::store {
namespace {

constexpr StoreId kStore{7};
constexpr int kBlocks = 64;
constexpr int kBlockSize = 64;
constexpr int kFirstKeeper = kBlockSize - 3;
constexpr std::size_t kNotices = 1024;
constexpr std::size_t kNoticeBytes = 2000;
constexpr Duration kLoading = 10s;

// In or out.
constexpr Duration kForEachLetter = 1ms;
constexpr Duration kForEachByte = 100ns;
constexpr Duration kTick = 10ms;

class LoadingFleet : public testing::TestWithParam<unsigned> {
 protected:
  struct Machine {
    StoreAccess access;
    std::deque<Frame> inbox;
    Time busy_until;
    std::map<std::string, Time> unheard;  // its own notices, and when each is next announced
    std::size_t heard = 0;
    std::size_t letters = 0;
    std::size_t bytes_sent = 0;
    Duration longest_turn{};
  };

  LoadingFleet() {
    const std::vector<std::string> keepers{"61", "62", "63"};
    for (int block = 0; block < kBlocks; ++block) {
      std::vector<std::string> addresses;
      for (int place = 0; place < kBlockSize; ++place)
        addresses.push_back(std::to_string(block * kBlockSize + place));
      for (int place = 0; place < (block == 0 ? kBlockSize : int{kEnvoys}); ++place) {
        const int number = block * kBlockSize + place;
        const StoreAccess::Options options{.id = static_cast<MachineId>(number + 1),
                                           .address = addresses[place],
                                           .block = addresses,
                                           .most_followers = kBlocks};
        machines_[number].reset(new Machine{{options, now_}});
        machines_[number]->access.try_store(kStore, keepers);
      }
    }
    commit({});
    while (now_ < Time{3s}) step();
    std::mt19937 random(GetParam());
    for (std::size_t notice = 0; notice < kNotices; ++notice) {
      const int reader = notice % kBlocks * kBlockSize + random() % kEnvoys;
      machines_[reader]->unheard[fmt::format("job/{}", notice)] =
          now_ + kLoading * (random() % 1000) / 1000;
    }
  }

  void commit(const std::vector<StoreEntry>& entries) {
    revision_ = revision_ + 1;
    std::vector<Change> changes;
    for (const StoreEntry& entry : entries) changes.push_back({entry, revision_});
    for (int keeper = kFirstKeeper; keeper < kBlockSize; ++keeper)
      machines_[keeper]->access.take_own_news(kStore, revision_, changes);
  }

  void step() {
    now_ += kTick;
    for (auto& [number, machine] : machines_) {
      if (machine->busy_until <= now_) take_turn(*machine);
    }
  }

  void take_turn(Machine& machine) {
    Duration turn{};
    const auto count = [&](const Frame& frame) {
      ++machine.letters;
      turn += kForEachLetter + kForEachByte * frame.header.size();
    };
    for (const Frame& frame : std::exchange(machine.inbox, {})) {
      count(frame);
      machine.access.receive(frame, now_);
    }
    for (auto& [key, due] : machine.unheard) {
      if (now_ < due) continue;
      machine.access.announce({{key, std::string(kNoticeBytes, 'x')}});
      due = now_ + 1s;
    }
    StoreAccess::Output output = machine.access.advance(now_);
    for (auto& [address, lane, frame] : output.letters) {
      count(frame);
      machine.bytes_sent += frame.header.size();
      const auto to = machines_.find(std::stoi(address));
      if (to != machines_.end()) to->second->inbox.push_back(std::move(frame));
    }
    for (const Call& call : output.for_own_member) {
      const auto changes = store_.apply(std::get<Write>(call.request).transaction);
      if (changes) commit(*changes);
      machine.access.take_own_reply({call.id, changes.has_value()});
    }
    for (const StoreEntry& entry : output.changes) machine.unheard.erase(entry.key);
    machine.heard += output.changes.size();
    for (const auto& answer : output.answers) answer();
    machine.busy_until = now_ + turn;
    machine.longest_turn = std::max(machine.longest_turn, turn);
  }

  Time now_;
  std::map<int, std::unique_ptr<Machine>> machines_;
  MemoryStore store_;
  Revision revision_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, LoadingFleet, testing::Values(1, 2));

TEST_P(LoadingFleet, HearsAllInputsAndKeepsNoAgentFromItsHeartbeats) {
  const Time began = now_;
  const auto has_heard_all = [](const auto& one) { return one.second->heard == kNotices; };
  while (!std::ranges::all_of(machines_, has_heard_all) && now_ < began + 120s) step();
  EXPECT_LT(now_ - began, kLoading + 3s);
  for (const auto& [number, machine] : machines_) {
    EXPECT_LT(machine->longest_turn, 350ms) << number;  // after which a machine is a suspect
    EXPECT_LT(machine->letters, 500 * seconds(now_ - began)) << number;
    EXPECT_LT(machine->bytes_sent, kBlocks / 2 * kNotices * kNoticeBytes) << number;
  }
}

}  // namespace
}  // namespace polder::store
