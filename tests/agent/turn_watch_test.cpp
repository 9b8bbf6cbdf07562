#include "agent/watches/turn_watch.hpp"

#include <gmock/gmock.h>

namespace polder {
namespace {

using testing::Pair;

TEST(TurnWatch, NotesRecordsAndNearMissesWithTheWorkThatWentIntoThem) {
  TurnWatch watch(350ms);
  watch.count({"of an earlier turn"});
  EXPECT_FALSE(watch.begin_turn(90ms, 1s));
  const Frame for_store = store::seal(store::Letter{});
  watch.count({"other"});
  watch.count(for_store);
  EXPECT_THAT(
      watch.begin_turn(200ms, 1003ms).value().numbers,
      testing::ElementsAre(Pair("bytes", 5 + std::ssize(for_store.header)), Pair("cpu_ms", 3),
                           Pair("late_ms", 200), Pair("letters", 2), Pair("store_letters", 1)));
  EXPECT_FALSE(watch.begin_turn(190ms, 2s));
  EXPECT_TRUE(watch.begin_turn(900ms, 2s));
  EXPECT_TRUE(watch.begin_turn(400ms, 2s));
  EXPECT_FALSE(watch.begin_turn(300ms, 2s));
}

}  // namespace
}  // namespace polder
