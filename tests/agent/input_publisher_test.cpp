#include <gtest/gtest.h>

#include <algorithm>
#include <asio/post.hpp>
#include <deque>

#include "files/inputs/files/side_files.hpp"
#include "files/inputs/ledger/publisher.hpp"
#include "model/codec.hpp"
#include "model/memory_store.hpp"

namespace polder::inputs {
namespace {

using Kind = Record::Kind;
using Notices = std::map<std::string, std::string>;

class InputPublisher : public testing::Test {
 protected:
  Publisher& add_machine(std::size_t fleet = 8) {
    const auto transact = [this](const Transaction& one, const auto& then) {
      for (const auto& [key, value] : one.put)
        copied_bytes_ += key.starts_with("copy/") ? value.size() : 0;
      asio::post(loop_, [=, this] { then(apply(one)); });
    };
    const Store store{transact, {}, [this](const Notices& some) { sent_.push_back(some); }};
    return machines_.emplace_back(loop_, store, contents_, fleet);
  }

  Record copied(const std::string& content) {
    return {Kind::kData, contents_.keep(content), true, false, content.size() + 1};
  }

  bool apply(const Transaction& transaction) {
    const auto changes = store_.apply(transaction);
    for (const StoreEntry& entry : changes.value_or(std::vector<StoreEntry>())) {
      for (Publisher& machine : machines_) {
        if (holds_records(entry)) machine.hear(entry, decode<Ledger>(records_in(entry)));
        if (tells_of_progress(entry)) machine.hear_of_progress(entry);
      }
    }
    return changes.has_value();
  }

  void await_notices(std::size_t count) {
    loop_.restart();
    while (sent_.size() < count) ASSERT_EQ(loop_.run_one(), 1);
  }

  void store_notices() {
    for (const Notices& notices : std::exchange(sent_, {})) {
      for (const auto& [key, value] : notices) apply({.expect = {{key, 0}}, .put = {{key, value}}});
    }
  }

  bool are_settled() const { return std::ranges::all_of(machines_, &Publisher::is_settled); }

  void settle() {
    for (store_notices(); !are_settled(); store_notices()) ASSERT_EQ(loop_.run_one(), 1);
  }

  static Ledger first_of(const Notices& notices) {
    return decode<Ledger>(records_in({notices.begin()->first, notices.begin()->second}));
  }

  asio::io_context loop_;
  Contents contents_;
  MemoryStore store_;
  std::deque<Publisher> machines_;
  std::vector<Notices> sent_;
  std::size_t copied_bytes_ = 0;
};

TEST_F(InputPublisher, StoresNoMoreCopiesThanTheWholeJobMayHave) {
  for (char name = 'a'; name < 'g'; ++name)
    add_machine().add({{{name}, copied(std::string(Contents::kLargestCopyBytes, name))}});
  settle();
  EXPECT_EQ(copied_bytes_, Contents::kMostCopiedBytes);
}

TEST_F(InputPublisher, GivesASlowStoreOneRecordForAllRepeatsAndMachines) {
  const Ledger news{{"rain", {Kind::kData, 7}}};
  add_machine().add(news);
  add_machine().add(news);
  await_notices(4);
  const std::string key = sent_.front().begin()->first;
  for (const Notices& notices : sent_) EXPECT_TRUE(notices.size() == 1 && notices.contains(key));

  // A key that has been heard is never announced again.
  settle();
  machines_.front().add(news);
  await_notices(1);
  EXPECT_FALSE(sent_.front().contains(key));
}

TEST_F(InputPublisher, GivesEqualNewsOneKeyWhereverItWasSeenAndCollectsParts) {
  for (const std::uint64_t host : {1, 2}) {
    Publisher& publisher = add_machine();
    for (std::uint64_t part = 0; part < 10; ++part) {
      Record record{.kind = Kind::kInParts, .first = {.host = host}};
      record.parts.add(part, part);
      publisher.collect({{"terrain", record}});
    }
    publisher.hurry();
    await_notices(host);
  }
  EXPECT_EQ(sent_[0].begin()->first, sent_[1].begin()->first);
  EXPECT_EQ(first_of(sent_[0]).at("terrain").parts.size(), 10);
}

TEST_F(InputPublisher, StoresAFileOnceWhateverElseWasReadButKeepsAFolderWhole) {
  add_machine().add({{"library", {Kind::kCode, 1}}, {"north", {Kind::kData, 2}}});
  add_machine().add({{"library", {Kind::kCode, 1}}, {"south", {Kind::kData, 3}}});
  await_notices(2);
  settle();
  EXPECT_EQ(store_.list(kWatchedPrefix).size(), 3);

  machines_.front().add({{"tides", {Kind::kSmallFolder}}, {"tides/west", {Kind::kData, 4}}});
  await_notices(1);
  EXPECT_EQ(first_of(sent_[0]).size(), 2);
}

TEST_F(InputPublisher, StoresATileAndItsSideFilesUnderOneKey) {
  const Record none{Kind::kData};
  add_machine().add({{"north", {Kind::kData, 2}},
                     {kSideFileOf + "north", none},
                     {"south", {Kind::kData, 3}},
                     {kSideFileOf + "south", none}});
  add_machine().add({{"south", {Kind::kData, 3}}, {kSideFileOf + "south", none}});
  await_notices(2);
  settle();
  EXPECT_EQ(store_.list(kWatchedPrefix).size(), 2);
}

TEST_F(InputPublisher, LeavesACopyToTheMachineThatAskedFirst) {
  for (std::uint64_t machine = 0; machine < 8; ++machine) {
    Record rain = copied("wet");
    rain.parts.add(machine, machine);
    add_machine().add({{"rain", rain}});
  }
  await_notices(8);
  settle();
  EXPECT_EQ(copied_bytes_, 3);
}

TEST_F(InputPublisher, TakesOverACopyFromAMachineThatHasDied) {
  for (int machine = 0; machine < 3; ++machine) add_machine(1).add({{"rain", copied("wet")}});
  await_notices(3);
  machines_.pop_front();
  settle();
  EXPECT_GE(copied_bytes_, 3);
}

TEST_F(InputPublisher, WaitsForNoTakeoverOfACopyThatIsStoredUnderAnotherName) {
  add_machine().add({{"north", copied("land")}});
  Publisher& other = add_machine();
  settle();
  other.add({{"south", copied("land")}});
  await_notices(1);
  EXPECT_TRUE(first_of(sent_[0]).at("south").copied);
  settle();
  EXPECT_EQ(copied_bytes_, 4);
}

}  // namespace
}  // namespace polder::inputs
