#include "cli/remote/debts.hpp"

#include <gtest/gtest.h>

namespace polder::remote {
namespace {

// Machine 7 had a seat in view 2 of the run "first", and delivered for the save with ordinal 10.
class DebtsTest : public testing::Test {
 protected:
  DebtsTest() {
    debts_.add({"ledger", kMachine, "host", "first", "m0", kJob, Pod{0}, ViewNumber{2}});
    debts_.note_delivery("ledger", {.machine = kMachine, .ordinal = 10});
  }
  ~DebtsTest() override { std::filesystem::remove_all(top_); }

  bool is_owed() const { return !debts_.hosts().empty(); }
  bool is_owed_after(const std::string& run, std::uint64_t view, std::uint64_t start,
                     MachineId seated = {}, JobId job = kJob) const {
    JobStatus status;
    PodStatus& pod = status.pods.emplace_back();
    pod.view.number = ViewNumber{view};
    pod.view.seats = {{.id = seated}};
    pod.start = Position{{{.superstep = Superstep{start}}}};
    debts_.forgive(status, job, run);
    return is_owed();
  }

  static constexpr MachineId kMachine{7};
  static constexpr JobId kJob{1};
  const std::filesystem::path top_ =
      testing::TempDir() + "polder-debts-" + std::to_string(::getpid());
  const Debts debts_{top_};
};

TEST_F(DebtsTest, AreForgivenByALaterViewThatStartsEarlyEnoughWithoutTheMachine) {
  EXPECT_TRUE(is_owed_after("first", 1, 0));
  EXPECT_TRUE(is_owed_after("first", 3, 10, kMachine));
  EXPECT_TRUE(is_owed_after("first", 3, 11));
  EXPECT_FALSE(is_owed_after("first", 3, 10));
}

TEST_F(DebtsTest, AreForgivenByAResumeThatStartsEarlyEnough) {
  EXPECT_TRUE(is_owed_after("second", 0, 11));
  EXPECT_FALSE(is_owed_after("second", 0, 10));
}

TEST_F(DebtsTest, AreNotAnotherJobs) { EXPECT_FALSE(is_owed_after("second", 0, 11, {}, JobId{2})); }

TEST_F(DebtsTest, AreSettledOnlyFromTheirLedgerOnceTheAgentIsGone) {
  debts_.settle("another ledger", {.name = "m0", .run = "second"}, {});
  debts_.settle("ledger", {.name = "m1", .run = "first"}, {});
  debts_.settle("ledger", {.name = "m0", .run = "first"}, {kMachine});
  EXPECT_TRUE(is_owed());
  debts_.settle("ledger", {.name = "m1", .run = "second"}, {});
  EXPECT_FALSE(is_owed());
}

}  // namespace
}  // namespace polder::remote
