#include "os/net/stripes.hpp"

#include "support.hpp"

namespace polder {
namespace {

Frame large_frame(const std::string& header) {
  Frame frame{header};
  for (std::size_t seed = 0; seed < 11; ++seed) {
    frame.attachments.push_back(random_piece(kMaxPieceBytes - seed, seed));
  }
  return frame;
}

TEST(Stripes, MayComeInAnyOrder) {
  const Frame frame = large_frame("header");
  const std::vector<Frame> stripes = Striper(3).cut("peer", frame);
  ASSERT_EQ(stripes.size(), 3);
  Splicer splicer;
  EXPECT_FALSE(splicer.take(stripes[2], {}) || splicer.take(stripes[0], {}));
  EXPECT_TRUE(same(splicer.take(stripes[1], {}).value(), frame));
  EXPECT_EQ(splicer.unfinished(), 0);
}

TEST(Stripes, OnlyAPeerThatGotALargeFrameNeedsMoreLinks) {
  Striper striper(2);
  EXPECT_EQ(striper.cut("peer", {"small"}).size(), 1);
  EXPECT_EQ(striper.cut("peer", large_frame("")).size(), 2);
  EXPECT_EQ(striper.cut("peer", {"small"}).size(), 2);
  EXPECT_EQ(striper.cut("other", {"small"}).size(), 1);
}

TEST(Stripes, ALostOneCostsOnlyItsOwnFrame) {
  Striper striper(2);
  Splicer splicer;
  const std::vector<Frame> others = Striper(2).cut("peer", large_frame("another sender's"));
  splicer.take(others[0], {});
  splicer.take(striper.cut("peer", large_frame("lost"))[1], {});
  const std::vector<Frame> next = striper.cut("peer", {"next"});
  EXPECT_FALSE(splicer.take(next[0], {}));
  EXPECT_EQ(splicer.take(next[1], {}).value().header, "next");
  EXPECT_EQ(splicer.take(others[1], {}).value().header, "another sender's");
  EXPECT_EQ(splicer.unfinished(), 0);
}

TEST(Stripes, ThoseOfADeadSenderAreFreedAndGarbageIsDropped) {
  Splicer splicer;
  splicer.take(Striper(2).cut("peer", large_frame(""))[0], {});
  EXPECT_FALSE(splicer.take({"short"}, {}));
  EXPECT_EQ(splicer.unfinished(), 1);
  EXPECT_FALSE(splicer.take({std::string(100, 'x')}, Time{} + std::chrono::hours(1)));
  EXPECT_EQ(splicer.unfinished(), 0);
}

}  // namespace
}  // namespace polder
