#include "cli/status/history.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/output/history_file.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

class LongHistory : public testing::Test {
 protected:
  LongHistory() { fs::create_directories(folder_); }
  ~LongHistory() override { fs::remove_all(folder_); }

  std::string add(std::string_view kind, int number) const {
    std::string line =
        fmt::format(R"({{"time":1,"kind":"{}","pod":0,"superstep":{}}})", kind, number) + '\n';
    append_to_history(file_, line, bounds_);
    return line;
  }

  void add_saves(int count) const {
    for (int number = 0; number < count; ++number) add("save", number);
  }

  static std::multiset<int> faults_in(History& history) {
    std::multiset<int> numbers;
    for (const Json& event : history.read()) {
      if (event["kind"] == "fault") numbers.insert(event["superstep"].get<int>());
    }
    return numbers;
  }

  fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("polder-history-{}", ::getpid());
  fs::path file_ = folder_ / kHistoryFile;
  HistoryBounds bounds_{.file_bytes = 10'000, .older_bytes = 2'000, .newest_bytes = 4'000};
};

TEST_F(LongHistory, LosesOldSavesAndKeepsFaults) {
  History follower(folder_, 100, false);
  std::multiset<int> faults;
  for (int fault = 0; fault < 20; ++fault) {
    add("fault", *faults.insert(fault));
    add_saves(150);
    EXPECT_LE(fs::file_size(file_), bounds_.file_bytes);
    EXPECT_EQ(faults_in(follower), faults);
  }
}

TEST_F(LongHistory, StillNamesTheLastJobSave) {
  for (const auto& [kind, superstep] : {std::pair{"job_save", 7}, std::pair{"plan", 9}}) {
    add(kind, superstep);
    add_saves(1000);
    EXPECT_EQ(index(last_job_save(folder_)), superstep);
    for (int fault = 0; fault < 1000; ++fault) add("fault", fault);
    EXPECT_EQ(index(last_job_save(folder_)), superstep);
    EXPECT_LE(fs::file_size(file_), bounds_.file_bytes);
  }
}

TEST_F(LongHistory, IsFollowedByOffsetThroughItsCuts) {
  std::string all;
  const auto read_from = [&](std::uint64_t offset) {
    std::ifstream file(file_);
    offset = seek_in_history(file, offset);
    EXPECT_EQ(std::string(std::istreambuf_iterator<char>(file), {}), all.substr(offset));
    return offset;
  };
  for (int number = 0; number < 1000; ++number) {
    const std::size_t followed = all.size();
    all += add(number % 7 == 0 ? "fault" : "save", number);
    ASSERT_EQ(read_from(followed), followed);
  }
  EXPECT_GT(read_from(0), 0);
}

TEST_F(LongHistory, HasEachLineOfManyWritersOnce) {
  constexpr int kWriters = 4;
  constexpr int kFaults = 500;
  bounds_ = {.file_bytes = 150'000, .older_bytes = 120'000, .newest_bytes = 4'000};
  std::vector<std::jthread> writers;
  for (int writer = 0; writer < kWriters; ++writer) {
    writers.emplace_back([this, writer] {
      for (int fault = 0; fault < kFaults; ++fault) {
        add("fault", writer * kFaults + fault);
        add_saves(20);
      }
    });
  }
  writers.clear();
  History history(folder_, 2 * kWriters * kFaults, false);
  const std::multiset<int> faults = faults_in(history);
  EXPECT_EQ(faults.size(), kWriters * kFaults);
  EXPECT_EQ(std::set(faults.begin(), faults.end()).size(), kWriters * kFaults);
  EXPECT_NE(read_file(file_).find(R"("kind":"cut")"), std::string::npos);
}

}  // namespace
}  // namespace polder
