#include "protocol/rounds/publication_store.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace polder {
namespace {

TEST(Publications, CountAsLogWithoutThePagesOfTheLastLine) {
  Context context{{.shape = Shape::parse("2x3"), .machines = 6}, machine(0), {}, heap()};
  context.roster.emplace(context.seating, std::vector{view_of({0, 1, 2}), view_of({3, 4, 5})});
  Copier copier(context);
  PublicationStore store(context, copier);
  const auto publish = [&](std::uint64_t round, const Blob& pages) {
    const Version version{{Segment{{{.count = pages.size()}}, pages}}};
    return store.publish(Seat{0}, kJobLevel, Round{round}, {{Rank{0}, {{SpaceId{}, version}}}});
  };
  const auto page = [] { return to_blob(std::vector<std::byte>(kPageBytes)).front(); };
  const Piece saved = page();
  store.note_line(Seat{0}, {saved});
  EXPECT_EQ(publish(2, {saved}), 0U);
  EXPECT_EQ(publish(4, {saved, page()}), kPageBytes);
}

}  // namespace
}  // namespace polder
