// A resume has no earlier superstep to compare with, only the footprint in its save.
#include <gmock/gmock.h>

#include "hub.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using to_worker::Circumstances;

// From the fifth save of run 1.
std::string resume(const Program& program, Circumstances now = {.run = 2},
                   std::vector<Rank> seat_starts = {Rank{0}, Rank{1}}) {
  Hub first("2");
  first.circumstances.run = 1;
  EXPECT_EQ(first.run(program), "");
  Hub second("2");
  second.circumstances = now;
  second.first_seat_starts = std::exchange(second.seat_starts, std::move(seat_starts));
  for (const Hub::Worker& worker : first.workers)
    second.origins.push_back(worker.saves.at(4).state);
  return second.run(program);
}

struct Declared {
  explicit Declared(Job& job)
      : cells(job.array<int>("cells", {1 << 20}, {halo(1)})),
        count(job.state<int>("count")),
        post(job.mailbox<int>("post")) {}

  Array<int> cells;
  State<int> count;
  Mailbox<int> post;
};

using Use = std::function<void(const Step&, const Declared&, int local)>;

Program with_a_local(const Use& use, bool is_kept = false) {
  return [=](Job& job) {
    const Declared declared(job);
    int local = 0;
    if (is_kept) job.keep(local);
    for (auto& step : job.supersteps(8)) use(step, declared, ++local);
  };
}

void set_state(const Step& step, const Declared& all, int local) { step.set(all.count, local); }

TEST(SaveFootprint, NamesWhateverALostVariableGoesInto) {
  const std::vector<std::pair<std::string, Use>> uses{
      {"state 'count'", set_state},
      {"state 'count'", [](auto& step, auto& all, int n) { step.max(all.count, n); }},
      {"state 'count'", [](auto& step, auto& all, int n) { step.broadcast(all.count, n, 1); }},
      {"array 'cells'",
       [](auto& step, auto& all, int n) { step.write(all.cells).row()[7777] = n; }},
      {"array 'cells'", [](auto& step, auto& all, int n) { step.update(all.cells).row()[0] += n; }},
      {"array 'cells'", [](auto& step, auto& all, int n) { step.add(all.cells, {5}, n); }},
      {"array 'cells'", [](auto& step, auto& all, int n) { step.put(all.cells, {n}, 1); }},
      {"array 'cells'",
       [](auto& step, auto& all, int n) {
         if (n == 6) step.add(all.cells, {0}, 1);
       }},
      {"array 'cells'",
       [](auto& step, auto& all, int n) {
         step.update(all.cells).row()[0] = n;
         step.arrive();
       }},
      {"mailbox 'post'", [](auto& step, auto& all, int n) { step.send(all.post, 0, n); }},
      {"its printed lines", [](auto& step, auto&, int n) { step.print(std::to_string(n)); }}};
  for (const auto& [subject, use] : uses) {
    EXPECT_THAT(resume(with_a_local(use)),
                AllOf(HasSubstr("in " + subject + " than"), HasSubstr("The save is kept")));
    EXPECT_EQ(resume(with_a_local(use, true)), "");
  }
}

TEST(SaveFootprint, CoversTheCodeAfterTheLastLoop) {
  const Program program = [](Job& job) {
    Index total = 0;
    for (auto& step : job.supersteps(5)) total += step.number();
    job.print(std::to_string(total));
  };
  EXPECT_THAT(resume(program), HasSubstr("its printed lines"));
}

TEST(SaveFootprint, DoesNotBindAJobThatHasChanged) {
  const Program program = with_a_local(set_state);
  EXPECT_EQ(resume(program, {.run = 2, .facts = 1}), "");
  EXPECT_EQ(resume(program, {.run = 2, .may_have_accepted = true}), "");
  EXPECT_THAT(resume(program, {.run = 1, .may_have_accepted = true}), HasSubstr("state 'count'"));
}

TEST(SaveFootprint, EndsWhereTheProgramObserves) {
  std::atomic<int> gauge = 0;
  const auto observe = [&](const Step& step) { return step.observe([&] { return ++gauge; }); };
  const Use after = [&](auto& step, auto& all, int) { step.set(all.count, observe(step)); };
  const Use before = [&](auto& step, auto& all, int n) { step.set(all.count, n), observe(step); };
  EXPECT_EQ(resume(with_a_local(after)), "");
  EXPECT_THAT(resume(with_a_local(before)), HasSubstr("state 'count'"));
}

TEST(SaveFootprint, LeavesOutCellsThatAreSetAfterArriving) {
  const Use use = [](const Step& step, const Declared& all, int n) {
    const auto next = step.overwrite(all.cells);
    std::fill_n(next.row(), next.tile().size(), 1);
    next.row()[100] = n;
    step.arrive();
    next.row()[100] = 1;
  };
  EXPECT_EQ(resume(with_a_local(use)), "");
}

TEST(SaveFootprint, BindsOnOtherMachinesUnlessAStencilTellsThemApart) {
  EXPECT_THAT(resume(with_a_local(set_state), {.run = 2}, {Rank{0}}), HasSubstr("state 'count'"));
  const Program program = [](Job& job) {
    Stencil<2> grid(job, "grid", {40, 40}, 1);
    grid.field<int>();
    const auto cells = job.state<Index>("cells");
    for (auto& step : job.supersteps(8)) step.sum(cells, grid.own(step).box().size());
  };
  EXPECT_EQ(resume(program, {.run = 2}, {Rank{0}}), "");
}

}  // namespace
}  // namespace polder::testing
