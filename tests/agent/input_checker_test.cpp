#include <gmock/gmock.h>

#include <fstream>

#include "agent/inputs/checker.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using input_socket::Part;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

auto refuses(const std::string& words) { return ThrowsMessage<UsageError>(HasSubstr(words)); }

struct Machine {
  Answer ask(Act act, const fs::path& path, std::vector<Part> parts = {}) {
    Question question{{act}, std::move(parts)};
    path.native().copy(question.request.path.data(), PATH_MAX - 1);
    return checker.answer(question);
  }
  void tell(Machine& other) { other.checker.learn(checker.take_news()); }

  Contents contents;
  Checker checker{{"sh"}, contents};
};

class InputChecker : public ::testing::Test {
 protected:
  InputChecker() {
    fs::create_directory(folder);
    std::ofstream(terrain) << "terrain";
    fs::resize_file(terrain, Contents::kLargestCopyBytes + 1);
  }
  ~InputChecker() override { fs::remove_all(folder); }

  fs::path folder = ::testing::TempDir() + "polder-inputs-" + std::to_string(::getpid());
  fs::path terrain = folder / "terrain";
  Machine one;
  Machine other;
};

TEST_F(InputChecker, HoldsAPartToWhatAnotherMachineRead) {
  one.ask(Act::kDeclareInParts, terrain);
  one.ask(Act::kReadParts, terrain, {{1, 10}, {2, 20}});
  one.tell(other);
  other.ask(Act::kReadParts, terrain, {{2, 20}, {3, 30}});
  EXPECT_THAT(
      [&] {
        other.ask(Act::kReadParts, terrain, {{1, 11}});
      },
      refuses("terrain has changed"));
}

TEST_F(InputChecker, FindsTwoVersionsThatWereReadAtOnce) {
  for (Machine* machine : {&one, &other}) {
    machine->ask(Act::kDeclareInParts, terrain);
    machine->ask(Act::kReadParts, terrain, {{1, machine == &one ? 10U : 11U}});
  }
  EXPECT_THAT([&] { one.tell(other); }, refuses("differs between machines"));
}

TEST_F(InputChecker, ReadsNoNewPartOfAChangedFileUntilItIsPutBack) {
  one.ask(Act::kDeclareInParts, terrain);
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  const auto before = fs::last_write_time(terrain);
  while (stamp_of(terrain)->changed_ns <= one.checker.ledger().begin()->second.first_seen_ns) {
    fs::last_write_time(terrain, before + std::chrono::seconds(1));
  }
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  EXPECT_THAT([&] { one.ask(Act::kReadParts, terrain, {{2, 20}}); }, refuses("has not read yet"));
  fs::last_write_time(terrain, before);
  one.ask(Act::kReadParts, terrain, {{2, 20}});
}

TEST_F(InputChecker, RefusesAChunkThatAppearsAfterItWasReadAsMissing) {
  one.ask(Act::kDeclare, folder);
  one.ask(Act::kOpen, folder / "0.0");
  std::ofstream(folder / "0.0") << "late";
  EXPECT_THAT([&] { one.ask(Act::kOpen, folder / "0.0"); }, refuses("0.0 has changed"));
}

TEST_F(InputChecker, RefusesToListAFolderThatHasGainedAFile) {
  one.ask(Act::kDeclare, folder);
  one.ask(Act::kList, folder);
  std::ofstream(folder / "late") << "late";
  EXPECT_THAT([&] { one.ask(Act::kList, folder); }, refuses("the list of files in"));
}

TEST_F(InputChecker, WaitsForACopyOnlyIfItsOwnFileDiffers) {
  const fs::path rain = folder / "rain";
  std::ofstream(rain) << "drizzle";
  one.ask(Act::kDeclare, rain);
  one.tell(other);
  std::ofstream(rain) << "storm";
  EXPECT_EQ(other.ask(Act::kOpen, rain).missing_copy, digest_of_text("drizzle"));
  std::ofstream(rain) << "drizzle";
  EXPECT_EQ(read_file(other.ask(Act::kOpen, rain).other_path), "drizzle");
}

}  // namespace
}  // namespace polder::inputs
