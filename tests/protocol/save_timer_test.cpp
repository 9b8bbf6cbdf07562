#include "protocol/saves/save_timer.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace polder {
namespace {

Duration cost_of_a_copy_of_one_second(bool has_stencil) {
  Context context({.shape = Shape::parse("1x3"), .machines = 3, .crowded = true}, machine(0), {},
                  heap());
  context.decisions.has_stencil = has_stencil;
  SaveTimer timer(context, {});
  timer.note_taken({kJobLevel, Superstep{1}});
  context.now += 1s;
  timer.note_copied({.stall = 60ms, .save_bytes = 60'000'000});
  return timer.cost();
}

TEST(SaveTimer, ChargesAStencilLessForACopyBehindItsSteps) {
  EXPECT_EQ(cost_of_a_copy_of_one_second(false), 660ms);
  EXPECT_EQ(cost_of_a_copy_of_one_second(true), 310ms);
}

}  // namespace
}  // namespace polder
