#include "files/inputs/files/held_files.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// In a process of its own, since a hard limit cannot be raised again.
[[noreturn]] void hold_many_under_a_low_limit(const fs::path& folder) {
  const rlimit limit{1024, 1024};
  ::setrlimit(RLIMIT_NOFILE, &limit);
  Contents contents;
  HeldFiles held(contents);
  for (int number = 0; number < 1100; ++number) {
    const std::string path = folder / std::to_string(number);
    std::ofstream(path) << number;
    if (contents.has_room_for(path.size())) {
      contents.keep(path);
    } else if (!held.hold(path, path, HeldFiles::Role::kNamedInput)) {
      ::_exit(1);
    }
  }
  ::_exit(0);
}

TEST(HeldFiles, LeaveRoomUnderALowLimitOnOpenFiles) {
  std::string folder = fs::temp_directory_path() / "held-files-XXXXXX";
  ASSERT_NE(::mkdtemp(folder.data()), nullptr);
  EXPECT_EXIT(hold_many_under_a_low_limit(folder), testing::ExitedWithCode(0), "");
  fs::remove_all(folder);
}

}  // namespace
}  // namespace polder::inputs
