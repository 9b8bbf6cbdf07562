#include "files/changes/notebook.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "model/codec.hpp"
#include "os/files/entry_log.hpp"
#include "os/files/files.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

constexpr Author kAuthor{1, Rank{3}};

Note change_in(Stretch stretch) { return {.first = {stretch}, .last = {stretch}}; }

class Notebooks : public testing::Test {
 protected:
  Notebooks() { fs::create_directories(root_ / "here"); }
  ~Notebooks() override { fs::remove_all(root_); }

  void write(Stretch stretch) {
    writer_.add(name_, kAuthor, change_in(stretch));
    writer_.flush();
  }
  const Note& read() {
    reader_.refresh();
    return reader_.notes_on(name_).at(kAuthor);
  }

  fs::path root_ = fs::temp_directory_path() / ("polder-notebook-" + std::to_string(::getpid()));
  fs::path folder_ = root_ / "here/notes";
  std::string name_ = root_ / "here/table";
  Notebook writer_{folder_};
  Notebook reader_{folder_};
};

TEST_F(Notebooks, StaySmallWhileOneFileIsChangedForEver) {
  write(1);
  EXPECT_EQ(read().last.stretch, 1);
  const std::uintmax_t record_bytes = fs::file_size(list_directory(folder_).at(0));
  for (Stretch stretch = 2; stretch <= 10'000; ++stretch) write(stretch);
  EXPECT_EQ(read().last.stretch, 10'000);
  ASSERT_EQ(list_directory(folder_).size(), 1);
  EXPECT_LT(fs::file_size(list_directory(folder_).at(0)), 5'000 * record_bytes);
  reader_ = Notebook(folder_);
  EXPECT_EQ(read().first.stretch, 1);
}

// Those counted the appends to a log that stayed open.
TEST_F(Notebooks, OfFormat3TellALogsSizeAtASave) {
  Note note = change_in(0);
  note.holder = Holder::kWorker;
  note.streamed = {.number = 9, .stretch = 14, .begin = 100, .end = 118, .tally = 18};
  note.tallies_at_saves = {{{ViewNumber{}, 4}, 4}, {{ViewNumber{}, 10}, 10}};
  Encoder record;
  record(std::string("table"), kAuthor, note, std::string());
  fs::create_directory(folder_);
  std::ofstream(folder_ / "old") << log_entry(record.frame.header);
  EXPECT_EQ(read().size_at(10), std::pair(Stretch{10}, std::uint64_t{110}));
  EXPECT_EQ(read().size_at(4), std::pair(Stretch{4}, std::uint64_t{104}));
  EXPECT_EQ(read().size_at(16), std::nullopt);
}

TEST_F(Notebooks, AreReadUpToATornRecord) {
  write(1);
  write(2);
  const fs::path file = list_directory(folder_).at(0);
  const std::string whole = read_file(file);
  fs::resize_file(file, whole.size() - 1);
  EXPECT_EQ(read().last.stretch, 1);
  std::ofstream(file, std::ios::app) << whole.back();
  EXPECT_EQ(read().last.stretch, 2);
}

TEST_F(Notebooks, ServeAHostThatMountsThemElsewhere) {
  writer_.note_end(kAuthor, 1);
  write(2);
  fs::rename(root_ / "here", root_ / "there");
  Notebook elsewhere(root_ / "there/notes");
  elsewhere.refresh();
  EXPECT_EQ(elsewhere.notes_on(root_ / "there/table").at(kAuthor).last.stretch, 2);
  EXPECT_TRUE(elsewhere.has_ended(kAuthor, 1));
  EXPECT_FALSE(elsewhere.has_ended(kAuthor, 2));
}

TEST_F(Notebooks, AreWrittenAgainAfterAFailure) {
  write(1);
  fs::remove_all(folder_);
  EXPECT_THROW(write(2), std::system_error);
  write(3);
  EXPECT_EQ(read().first.stretch, 1);
}

}  // namespace
}  // namespace polder::changes
