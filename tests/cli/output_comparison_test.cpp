#include "cli/drill/output_comparison.hpp"

#include <gmock/gmock.h>

namespace polder {
namespace {

using ::testing::HasSubstr;
using Texts = std::vector<std::string>;

std::string compare(const Texts& first, const Texts& second, const Texts& forced) {
  const auto of_rank_0 = [](const Texts& texts) {
    OwnOutput output;
    for (const std::string& text : texts) output.push_back({Rank{}, text});
    return output;
  };
  return difference(std::array{of_rank_0(first), of_rank_0(second)}, of_rank_0(forced))
      .value_or("");
}

TEST(OwnOutput, MayRepeatLines) {
  const Texts calm{"step 1", "step 2", "done"};
  EXPECT_EQ(compare(calm, calm, {"step 1", "step 2", "step 1", "step 2", "done"}), "");
}

TEST(OwnOutput, MayNeitherGainNorLoseALine) {
  EXPECT_THAT(compare({"sum 5"}, {"sum 5"}, {"sum 5", "sum 0"}), HasSubstr("wrote 'sum 0'"));
  EXPECT_THAT(compare({"found"}, {"found"}, {}), HasSubstr("did not write 'found'"));
  EXPECT_THAT(compare({}, {}, {"not found"}), HasSubstr("wrote 'not found'"));
}

TEST(OwnOutput, MayDifferOnlyInTheNumbersThatVaryAnyway) {
  const Texts first{"sum=5,time=  9.5s"};
  const Texts second{"sum=5,time= 10.5s"};
  EXPECT_EQ(compare(first, second, {"sum=5,time=0.1s"}), "");
  EXPECT_THAT(compare(first, second, {"sum=4,time=9.5s"}), HasSubstr("sum=4"));
}

TEST(OwnOutput, MayDifferInLinesThatVaryAnyway) {
  const Texts first{"in /tmp/abc", "sum 5"};
  const Texts second{"in /tmp/xyz", "sum 5"};
  EXPECT_EQ(compare(first, second, {"in /tmp/uvw", "sum 5"}), "");
  EXPECT_THAT(compare(first, second, {"in /tmp/uvw", "sum 4"}), HasSubstr("sum 4"));
}

}  // namespace
}  // namespace polder
