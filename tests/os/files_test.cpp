#include "os/files/files.hpp"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <csignal>
#include <fstream>

#include "model/errors.hpp"
#include "os/files/frame_file.hpp"
#include "os/net/job_key.hpp"
#include "support.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Files : public testing::Test {
 protected:
  void overwrite(const std::string& content) const { std::ofstream(path) << content; }

  TemporaryDirectory directory;
  fs::path path = directory / "file";
  Frame small{"header", {random_piece(100, 1), random_piece(50, 2)}};
};

// Of the mapping that starts at that address, as the kernel counts them.
std::size_t dirty_kilobytes(const void* address) {
  std::ifstream maps("/proc/self/smaps");
  const std::string start = fmt::format("{:x}-", reinterpret_cast<std::uintptr_t>(address));
  std::string word;
  while (maps >> word && !word.starts_with(start)) continue;
  while (maps >> word && word != "Private_Dirty:") continue;
  maps >> word;
  return std::stoul(word);
}

// A page that the disk refuses later would be dropped without a word, and be gone in a replay.
TEST_F(Files, SpilledPiecesAreOnTheDiskBeforeTheyStandInForMemory) {
  struct statfs disk {};
  ASSERT_EQ(::statfs(path.parent_path().c_str(), &disk), 0);
  if (disk.f_type == TMPFS_MAGIC) GTEST_SKIP() << "the temporary folder is in memory";
  const Blob pieces{random_piece(kMaxPieceBytes, 1)};
  const Blob copies = copy_to_disk(path.parent_path(), pieces);
  EXPECT_EQ(to_bytes(copies), to_bytes(pieces));
  EXPECT_EQ(dirty_kilobytes(copies.front()->bytes().data()), 0);
}

TEST_F(Files, AFrameWithThousandsOfAttachmentsComesBack) {
  Frame frame{std::string(100'000, 'h'), {random_piece(kMaxPieceBytes, 0), random_piece(0, 0)}};
  for (std::size_t count = 0; count < 3000; ++count) {
    frame.attachments.push_back(random_piece(2048 + count, count));
  }
  write_frame_file(path, "label", frame);
  EXPECT_EQ(read_frame_label(path), "label");
  EXPECT_TRUE(same(read_frame_file(path), frame));
}

TEST_F(Files, ARepeatedPieceIsStoredOnce) {
  const Piece repeated = random_piece(kMaxPieceBytes, 1);
  const Frame frame{"header", {repeated, random_piece(3000, 2), repeated, repeated}};
  write_frame_file(path, "label", frame);
  EXPECT_LT(std::filesystem::file_size(path), 2 * kMaxPieceBytes);
  EXPECT_TRUE(same(read_frame_file(path), frame));
}

TEST_F(Files, EveryFlippedByteAndEveryWrongLengthIsCaught) {
  write_frame_file(path, "label", small);
  const std::string good = read_file(path);
  for (std::size_t at = 0; at < good.size(); ++at) {
    std::string bad = good;
    bad[at] ^= 0x10;
    overwrite(bad);
    EXPECT_THROW(read_frame_file(path), Malformed) << at;
    overwrite(good.substr(0, at));
    EXPECT_THROW(read_frame_label(path), Malformed) << at;
  }
  overwrite(good + "x");
  EXPECT_THROW(read_frame_file(path), Malformed);
}

TEST_F(Files, AnUnknownVersionIsNamed) {
  write_frame_file(path, "label", small);
  std::string content = read_file(path);
  content[8] = 99;
  overwrite(content);
  EXPECT_THAT(message_of<Malformed>([&] { read_frame_label(path); }), HasSubstr("corrupt"));

  const Digest checksum = digest_of(std::as_bytes(std::span(content).first(88)));
  std::memcpy(&content[88], &checksum, sizeof checksum);
  overwrite(content);
  EXPECT_THAT(message_of<OtherFormat>([&] { read_frame_label(path); }), HasSubstr("format 99"));
}

TEST_F(Files, AFailedWriteKeepsTheOldFileAndLeavesNothingElse) {
  write_frame_file(path, "old", small);
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit tight{10'000, before.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &tight);
  const std::string message = message_of<std::system_error>([&] {
    write_frame_file(path, "new", {"header", {random_piece(50'000, 1)}});
  });
  ::setrlimit(RLIMIT_FSIZE, &before);

  EXPECT_THAT(message, HasSubstr("cannot write " + path.string()));
  EXPECT_EQ(read_frame_label(path), "old");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory.path()), {}), 1);
}

TEST_F(Files, AKeyIsPrivateAndNeverOverwritten) {
  const JobKey key = JobKey::generate();
  key.save(path);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(JobKey::load(path).issue().authority, key.issue().authority);
  EXPECT_THAT(message_of<UsageError>([&] { key.save(path); }), HasSubstr("already exists"));
}

TEST_F(Files, AnotherUsersKeyMayBeOpenToItsGroup) {
  JobKey::generate().save(path);
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  if (::chown(path.c_str(), ::geteuid() + 1, ::getegid()) != 0) GTEST_SKIP() << "it takes root";
  EXPECT_NO_THROW(JobKey::load(path));
  fs::permissions(path, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THROW(JobKey::load(path), UsageError);
}

TEST_F(Files, ABadKeyIsExplained) {
  const auto why = [&] { return message_of<UsageError>([&] { JobKey::load(path); }); };
  EXPECT_THAT(why(), HasSubstr("No such file"));
  const JobKey key = JobKey::generate();
  key.save(path);
  fs::permissions(path, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(why(), HasSubstr("chmod 600"));
  fs::permissions(path, fs::perms::owner_all | fs::perms::group_read);
  EXPECT_THAT(why(), HasSubstr("chmod 600"));
  const Identity identity = key.issue();
  for (const std::string& content : {std::string(), identity.authority + identity.private_key,
                                     identity.certificate + identity.private_key}) {
    overwrite(content);
    EXPECT_THAT(why(), HasSubstr("is not a job key"));
  }
  EXPECT_THROW(key.issue({"a,DNS:b"}), UsageError);
}

}  // namespace
}  // namespace polder
