#include "protocol/membership/rank_mover.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

// Whether m0, which leads a pod that lacks a machine, seats the spare m9 within a minute in which
// no superstep ends.
bool hands_back_without_a_save(const PodView& view) {
  const std::size_t seats = view.seats.size();
  Context context({.shape = Shape::parse("1x" + std::to_string(seats)), .machines = seats},
                  machine(0), {}, heap());
  const Save start = save_at(kJobLevel, 0);
  Plan plan{.views = {view}, .origins = {start}};
  context.directory.begin(plan);
  context.plan = plan;
  PodSummaries pod_summaries(context, Pod{0});
  PodLeader leader(context, pod_summaries, Pod{0});
  ViewChanger view_changer(context, Pod{0});
  RankMover rank_mover(context, Pod{0}, leader, view_changer);

  const Report report{{.running = true, .has_handed_on = true, .base = start},
                      Spread{start.position, start.position},
                      std::vector<Round>(2),
                      std::vector<Round>(2)};
  for (const Time end = context.now + 60s; context.now < end; context.now += kHeartbeat) {
    context.post.accept({machine(9), machine(0).id});
    for (const Member& member : machines_of(view)) leader.receive(member.id, report);
    leader.think();
    rank_mover.think(start, true);
    view_changer.receive({keys::kSpares, {{.value = encode(machine(9)).header}}});
  }
  return std::ranges::any_of(context.effects, [](const Effect& effect) {
    return std::holds_alternative<effect::Transact>(effect);
  });
}

TEST(RankMover, RollsAPodBackToSeatASpareOnlyIfItLacksADomain) {
  EXPECT_TRUE(hands_back_without_a_save(view_of({0, 1, 1})));
  EXPECT_FALSE(hands_back_without_a_save(view_of({0, 1, 2, 2})));
}

}  // namespace
}  // namespace polder
