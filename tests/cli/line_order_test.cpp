#include "cli/remote/lines/line_order.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

class LineOrderTest : public testing::Test {
 protected:
  LineOrderTest() { fs::create_directories(job_); }
  ~LineOrderTest() override { fs::remove_all(job_); }

  void print(LineOrder& order, std::uint64_t place, std::string_view lines) {
    EXPECT_TRUE(order.print(place, lines, write_));
  }

  const WriteLines write_ = [this](std::string_view text, const LineSink::OnPiece&) {
    return !(printed_ += text).empty();
  };
  const fs::path job_ = testing::TempDir() + "polder-lines-" + std::to_string(::getpid());
  std::string printed_;
};

TEST_F(LineOrderTest, LinesBehindAGapWaitForItAlsoInALaterRun) {
  LineOrder first(job_, "1");
  print(first, 0, "a\n");
  print(first, 8, "e\n");
  print(first, 4, "c\n");
  print(first, 4, "c\nd\n");
  EXPECT_EQ(printed_, "a\n");
  LineOrder later(job_, "1");
  print(later, 0, "a\nb\n");
  EXPECT_EQ(printed_, "a\nb\nc\nd\ne\n");
  EXPECT_FALSE(later.holds_lines() || later.take_gaps());
}

TEST_F(LineOrderTest, ARunWithNoMarkBeginsWithItsEarliestLines) {
  LineOrder order(job_, "1", LineOrder::kUnknownStart);
  print(order, 6, "d\n");
  print(order, 2, "");
  print(order, 4, "c\n");
  EXPECT_EQ(printed_, "");
  order.catch_up(write_, LineOrder::Gaps::kGiveUp);
  EXPECT_FALSE(order.take_gaps());
  print(order, 2, "b\n");
  EXPECT_EQ(printed_, "c\nd\n");
  EXPECT_EQ(fs::file_size(job_ / "unread-output"), 2U);
}

TEST_F(LineOrderTest, AGapIsKnownInLaterRuns) {
  LineOrder first(job_, "1");
  print(first, 0, "a\n");
  print(first, 4, "c\n");
  first.catch_up(write_, LineOrder::Gaps::kGiveUp);
  EXPECT_EQ(printed_, "a\nc\n");
  EXPECT_TRUE(LineOrder(job_, "1").take_gaps());
  EXPECT_FALSE(LineOrder(job_, "1").take_gaps());
  first.forget();
  EXPECT_TRUE(fs::is_empty(job_));
}

TEST_F(LineOrderTest, LinesComeOnceAlthoughTheMarkCannotBeWritten) {
  LineOrder order(job_, "1");
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit none{0, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &none);
  print(order, 0, "a\n");
  print(order, 0, "a\nb\n");
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::ignore = std::signal(SIGXFSZ, handler);
  print(order, 4, "c\n");
  EXPECT_EQ(printed_, "a\nb\nc\n");
  EXPECT_FALSE(order.take_gaps() || order.holds_lines());
}

}  // namespace
}  // namespace polder::remote
