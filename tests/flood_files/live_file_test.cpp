#include "input/live_file.hpp"

#include <fmt/format.h>

#include <fstream>
#include <random>

#include "core/updates.hpp"
#include "scratch_folder.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// A store of two chunks, which is whole while they are alike, and a run that looks at it.
class LiveStore : public ScratchFolder {
 protected:
  void SetUp() override {
    ScratchFolder::SetUp();
    fs::create_directory(folder_ / "store");
    make_whole();
  }

  // Each has another size, so no stamp depends on the ticks of the file system's clock.
  void write(std::string_view chunk) {
    std::ofstream(folder_ / "store" / chunk) << std::string(edition_, 'x');
  }
  void rewrite_half() {
    ++edition_;
    write("a");
  }
  void make_whole() {
    rewrite_half();
    write("b");
  }

  // As a new process would.
  void start(std::chrono::milliseconds least_standing = 0ms) {
    live_.emplace(RasterFile{.path = folder_ / "store"}, 0, least_standing);
    const auto read = [this](double now, double duration) {
      Series version = live_->read(now, duration, [](double) {});
      if (is_written_after_each_read_) rewrite_half();
      return version;
    };
    Problem problem{.duration = 1e6};
    problem.feeds = {{"duration", [](double, double) { return Series::constant(1e6); }},
                     {"store", read}};
    updates_.emplace(problem);
    if (!rows_.empty()) updates_->catch_up(rows_);
  }

  void look(double now, bool is_taken_back = false) {
    const Updates::News news = updates_->look(now);
    if (is_taken_back) return;
    std::ranges::copy(news.rows, std::back_inserter(rows_));
    updates_->catch_up(rows_);
  }

  // Of the version that the run took last, or 0 if that is a mix.
  std::size_t edition_in_force() const {
    const auto row = std::ranges::find(rows_.rbegin(), rows_.rend(), 1U, &FeedRow::feed);
    const fs::path copy = live_->copy_of(row->value).path;
    return fs::file_size(copy / "a") == fs::file_size(copy / "b") ? fs::file_size(copy / "a") : 0;
  }

  std::size_t edition_ = 0;
  bool is_written_after_each_read_ = false;
  std::optional<LiveFile> live_;
  std::optional<Updates> updates_;
  std::vector<FeedRow> rows_;
};

TEST_F(LiveStore, IsNotTakenHalfRewrittenAfterAPeriodWasTakenBack) {
  start();
  look(0);
  make_whole();
  look(10);
  look(30, true);
  rewrite_half();
  look(20);
  rewrite_half();  // it goes on, and is never whole
  is_written_after_each_read_ = true;
  look(40);
  EXPECT_EQ(edition_in_force(), 2U);
}

TEST_F(LiveStore, IsNotTakenHalfRewrittenByAWorkerThatStartsAgain) {
  start();
  look(0);
  rewrite_half();
  start();
  look(10);
  EXPECT_EQ(edition_in_force(), 1U);
}

TEST_F(LiveStore, StandsForItsLeastTimeAtTheStartAndBetweenQuickLooks) {
  constexpr auto kLeast = 100ms;
  start(kLeast);
  const auto began = std::chrono::steady_clock::now();
  look(0);
  make_whole();
  look(10);
  look(20);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 2 * kLeast);
  EXPECT_EQ(edition_in_force(), 2U);
}

// The writer never rests in the middle for a whole period, as the manual asks.
TEST_F(LiveStore, IsTakenWholeWhateverBefallsTheRun) {
  start();
  look(0);
  for (unsigned seed = 0, now = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed);
    const auto one_in = [&](unsigned count) { return random() % count == 0; };
    for (bool is_whole = true; ++now % 20 != 0;) {
      if (one_in(6)) start();
      if (!is_whole || one_in(2)) (is_whole = one_in(2)) ? make_whole() : rewrite_half();
      is_written_after_each_read_ = !is_whole && one_in(2);
      if (one_in(3)) look(now, true);  // by a review that ends its advance
      look(now, one_in(3));
      ASSERT_NE(edition_in_force(), 0U) << "at " << now;
    }
    is_written_after_each_read_ = false;
    make_whole();
    look(now + 0.25);
    look(now + 0.5);
    ASSERT_EQ(edition_in_force(), edition_);
  }
}

}  // namespace
}  // namespace flood
