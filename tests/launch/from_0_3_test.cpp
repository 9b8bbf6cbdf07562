// dues-0.3.0 has the files that release 0.3.0 left for host b, when its job lost the launcher.
#include "cli/remote/results/from_0_3.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/remote/results/marks.hpp"
#include "files/results/books.hpp"
#include "files/results/notices.hpp"
#include "files/results/request_file.hpp"

namespace polder::remote {
namespace {

using namespace results;
using testing::ElementsAre;
using testing::IsEmpty;
namespace fs = std::filesystem;

class FromRelease03Test : public testing::Test {
 protected:
  FromRelease03Test() {
    post_bytes(owner_ / "stay", fixture("stay"));
    post_bytes(owner_ / results::key_of_folder(order_.collect) / "own", fixture("own"));
    post_bytes(top_ / "job/.polder-uncollected/ledger/machine", fixture("debt"));
    post_bytes(top_ / "results/frame", "written after the last round");
  }
  ~FromRelease03Test() override { fs::remove_all(top_); }

  static std::string fixture(const char* name) { return read_file(fs::path(DUES_FIXTURE) / name); }

  Batch import(JobId job) const {
    from_0_3::import_dues(order_, job, top_ / "inbox");
    const std::vector<fs::path> files = posted_in(top_ / "inbox");
    Batch batch = read_batches(files);
    remove_batches(files);
    return batch;
  }

  std::set<std::string> in_debt(const std::vector<Stay>& stays) const {
    return from_0_3::hosts_in_debt(top_ / "job", order_.collect, job_, stays);
  }

  const fs::path top_ = testing::TempDir() + "polder-dues-" + std::to_string(::getpid());
  const Order order_{.scratch = top_ / "scratch", .collect = top_ / "results"};
  const fs::path owner_ = deferred_inboxes(order_.scratch).parent_path() / "owner";
  const JobId job_ = decode<JobId>(fixture("stay").substr(0, sizeof(JobId)));
};

TEST_F(FromRelease03Test, AHostsDuesAreImportedOnceAndPayItsDebt) {
  EXPECT_THAT(in_debt({}), ElementsAre("b"));
  EXPECT_THAT(import(JobId{1}).notices, IsEmpty());
  const Batch dues = import(job_);
  ASSERT_EQ(dues.notices.size(), 1U);
  EXPECT_TRUE(precedes(dues.notices.at(fs::canonical(top_ / "results/frame")).place, {.run = 1}));
  EXPECT_THAT(in_debt({dues.stays.begin()->second}), IsEmpty());
  EXPECT_THAT(import(job_).notices, IsEmpty());
}

TEST_F(FromRelease03Test, AFileWithAReceiptIsImportedAtThePlaceOfItsCopy) {
  constexpr FileTime kWritten{std::chrono::nanoseconds(0x18f8d1976d00ceda)};  // as in the ledger
  const fs::path file = top_ / "results/1/1";
  post_bytes(file, "1\n");
  std::string ledger = fixture("own");
  const std::string stamp = encode(stamp_of(file).value()).header;
  ledger.replace(ledger.find("1/1") + 3, stamp.size(), stamp);
  post_bytes(owner_ / key_of_folder(order_.collect) / "own", ledger);
  const Batch dues = import(job_);
  ASSERT_TRUE(dues.notices.contains(fs::canonical(file)));
  EXPECT_THAT(dues.notices.at(fs::canonical(file)).place.steps,
              ElementsAre(kWritten.time_since_epoch().count()));
}

TEST_F(FromRelease03Test, OnlyAResumeFromBeforeItsLastDeliveryForgivesADebt) {
  EXPECT_THAT(in_debt({{.spans = {{.from = 1'000'000}}}}), ElementsAre("b"));
  EXPECT_THAT(in_debt({{.spans = {{.from = 0}}}}), IsEmpty());
}

}  // namespace
}  // namespace polder::remote
