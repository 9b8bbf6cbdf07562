#include "protocol/membership/succession.hpp"

#include <gtest/gtest.h>

#include <random>

#include "fixtures.hpp"
#include "protocol/membership/view_changer.hpp"

namespace polder {
namespace {

// Pods of 17 to 64 in a few racks lose machines again and again, with spares and without.
TEST(Succession, NoSpareHoldsAnOfficeAndNoOfficerLosesOne) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const auto pod = static_cast<Pod>(seed % 2);
    int machines = 0;
    const auto hire = [&] {
      ++machines;
      return machine(machines, fmt::format("rack {}", machines % 5));
    };
    PodView view;
    for (auto seats = 17 + random() % 48; seats > 0; --seats) view.seats.push_back(hire());
    for (int change = 0; change < 6; ++change) {
      const std::vector<Member> before = machines_by_office(view);
      const std::size_t lost = random() % (random() % 2 == 0 ? 3 : before.size());
      const Member& proposer = before[lost == 0 ? 1 + random() % 2 : 0];
      std::vector<Spare> spares;
      if (random() % 3 != 0) spares.push_back({hire(), 1min});
      PodView next = next_view(view, {.evicted = {before[lost]}}, spares);
      const std::vector<Member> seated = next.seats;
      pass_on_offices(view, proposer.id, pod, next);

      const std::vector<Member> officers{machines_by_office(next).at(0),
                                         machines_by_office(next).at(1),
                                         machines_by_office(next).at(2)};
      ASSERT_EQ(leader_of(next), proposer) << seed;
      ASSERT_EQ(officers.front(), proposer) << seed;
      ASSERT_EQ(count_domains(officers), 3) << seed;
      for (std::size_t place = 0; place < 3; ++place) {
        ASSERT_TRUE(includes(before, officers[place].id)) << seed;
        ASSERT_EQ(includes(officers, before[place].id), place != lost) << seed;
      }
      ASSERT_TRUE(std::ranges::is_permutation(next.seats, seated)) << seed;
      ASSERT_TRUE(pod == Pod{0} ? next.seats.front() == proposer : next.seats == seated) << seed;
      view = next;
    }
  }
}

}  // namespace
}  // namespace polder
