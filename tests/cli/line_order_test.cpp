#include "cli/remote/line_order.hpp"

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
    order.print(place, lines, [&](std::string_view text) { return !(printed_ += text).empty(); });
  }

  const fs::path job_ = testing::TempDir() + "polder-lines-" + std::to_string(::getpid());
  std::string printed_;
};

TEST_F(LineOrderTest, AGapIsKnownInLaterRuns) {
  LineOrder first(job_, "1", {});
  print(first, 0, "a\n");
  print(first, 4, "c\n");
  EXPECT_TRUE(LineOrder::has_gaps(job_));
  LineOrder second(job_, "2", {});
  print(second, 0, "d\n");
  EXPECT_TRUE(LineOrder::has_gaps(job_));
  LineOrder::forget(job_);
  EXPECT_TRUE(fs::is_empty(job_));
}

TEST_F(LineOrderTest, LinesComeOnceAlthoughTheMarkCannotBeWritten) {
  LineOrder order(job_, "1", {});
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
  EXPECT_FALSE(LineOrder::has_gaps(job_));
}

}  // namespace
}  // namespace polder::remote
