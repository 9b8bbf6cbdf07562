#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <deque>
#include <fstream>
#include <random>
#include <thread>

#include "agent/fingerprint.hpp"
#include "files/inputs/checker.hpp"
#include "files/inputs/files/listings.hpp"
#include "files/inputs/ledger/ledger_log.hpp"
#include "files/inputs/ledger/old_ledgers.hpp"
#include "model/codec.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

// As NFS, this answers from a cache unless it is told not to.
static std::optional<std::map<int, struct statx>> cached_stamps;
extern "C" int statx(int folder, const char* path, int flags, unsigned mask,  // NOLINT
                     struct statx* status) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_statx, folder, path, flags, mask, status));
  if (cached_stamps && (flags & (AT_EMPTY_PATH | AT_STATX_FORCE_SYNC)) == AT_EMPTY_PATH &&
      cached_stamps->contains(folder))
    *status = cached_stamps->at(folder);
  return result;
}

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using input_socket::Part;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::uint64_t kTooLargeToRead = 65 << 20;

auto refuses(const std::string& words) { return ThrowsMessage<UsageError>(HasSubstr(words)); }

void let_rest(const fs::path& file) {
  while (!is_at_rest(stamp_of(file)->changed))
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

struct Machine {
  Answer ask(Act act, const fs::path& path, std::vector<Part> parts = {}) {
    Question question{{act}, std::move(parts)};
    path.native().copy(question.request.path.data(), PATH_MAX - 1);
    for (;;) {
      if (Answer answer = checker.answer(question); !answer.is_unfinished) return answer;
    }
  }
  void tell(Machine& other) { other.checker.learn(checker.take_news()); }

  std::vector<std::string> command{"sh"};
  fs::path folder;
  Contents contents;
  Checker checker{command, contents, folder};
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

TEST_F(InputChecker, GivesTheDigestOfAFileThatWasPutInPlaceWhileItRead) {
  fs::resize_file(terrain, std::uint64_t{1} << 30);
  std::ofstream(folder / "new") << "new";
  const Descriptor opens(::inotify_init1(IN_CLOEXEC));
  ASSERT_GE(::inotify_add_watch(opens.get(), terrain.c_str(), IN_ACCESS), 0);
  std::jthread feed([&] {
    inotify_event event{};
    EXPECT_GT(::read(opens.get(), &event, sizeof event), 0);
    fs::rename(folder / "new", terrain);
  });
  const std::optional<std::uint64_t> digest = one.contents.digest_of(terrain);
  EXPECT_TRUE(digest == digest_of_text("new") || fs::exists(folder / "new"));
}

TEST_F(InputChecker, HoldsAFileThatALateListingLeftOutToItsTimeStamp) {
  const std::string input = folder;
  const auto before = fs::last_write_time(terrain);
  const std::int64_t long_ago = now_ns() - 10'000'000'000;
  Ledger ledger{{input, {.kind = Record::Kind::kLargeFolder, .first = {.time_ns = long_ago}}}};
  merge(ledger, Listings(ledger, input, one.contents).take(true));
  EXPECT_FALSE(Listings(ledger, input, one.contents).hold(terrain));
  fs::last_write_time(terrain, before - std::chrono::hours(1));
  EXPECT_TRUE(Listings(ledger, input, one.contents).hold_all());
}

TEST_F(InputChecker, PassesOverAFolderThatItCannotRead) {
  fs::remove(terrain);
  fs::create_directory(folder / "lost+found");
  fs::permissions(folder / "lost+found", fs::perms::none);
  const auto as_a_user = [&] {
    if (::geteuid() == 0 && ::setuid(65534) < 0) std::_Exit(2);
    one.ask(Act::kDeclare, folder);
    std::_Exit(0);
  };
  EXPECT_EXIT(as_a_user(), ::testing::ExitedWithCode(0), "");
  fs::permissions(folder / "lost+found", fs::perms::owner_all);
}

TEST_F(InputChecker, FindsTwoVersionsThatWereReadAtOnce) {
  for (Machine* machine : {&one, &other}) {
    machine->ask(Act::kDeclareInParts, terrain);
    machine->ask(Act::kReadParts, terrain, {{1, machine == &one ? 10U : 11U}});
  }
  EXPECT_THAT([&] { one.tell(other); }, refuses("differs between machines"));
}

TEST_F(InputChecker, ReadsNoNewPartOfAChangedFileUntilItIsPutBack) {
  fs::resize_file(terrain, kTooLargeToRead);
  one.ask(Act::kDeclareInParts, terrain);
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  const auto before = fs::last_write_time(terrain);
  std::fstream(terrain).seekp(kTooLargeToRead - 1).put('x');
  fs::last_write_time(terrain, before);
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  EXPECT_THAT([&] { one.ask(Act::kReadParts, terrain, {{2, 20}}); }, refuses("has not read yet"));
  std::fstream(terrain).seekp(kTooLargeToRead - 1).put('\0');
  EXPECT_THROW(one.ask(Act::kReadParts, terrain, {{2, 20}}), InDoubt);
  one.ask(Act::kReadParts, terrain, {{2, 20}});
}

TEST_F(InputChecker, ReadsNoNewPartOfADatabaseWhoseLogHasChanged) {
  std::fstream(terrain) << "SQLite format 3";
  one.ask(Act::kDeclareInParts, terrain);
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  std::ofstream(folder / "terrain-wal") << "an edit";
  one.checker.check_files(Check::kFull);
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  const auto read_on = [&] { one.ask(Act::kReadParts, terrain, {{2, 20}}); };
  EXPECT_THAT(read_on, refuses("terrain has changed"));
}

TEST_F(InputChecker, ReadsNoBlockThatAnotherMachineHasReadUnderTheSameStamp) {
  fs::resize_file(terrain, kTooLargeToRead);
  let_rest(terrain);
  one.ask(Act::kDeclareInParts, terrain);
  one.tell(other);
  const Descriptor reads(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  ASSERT_GE(::inotify_add_watch(reads.get(), terrain.c_str(), IN_ACCESS), 0);
  inotify_event event{};
  other.ask(Act::kDeclareInParts, terrain);
  other.ask(Act::kReadParts, terrain, {{1, 10}});
  EXPECT_LT(::read(reads.get(), &event, sizeof event), 0);
  fs::last_write_time(terrain, fs::file_time_type::clock::now());
  EXPECT_THROW(other.ask(Act::kReadParts, terrain, {{2, 20}}), InDoubt);
  EXPECT_GT(::read(reads.get(), &event, sizeof event), 0);
}

TEST_F(InputChecker, ReadsNoNewPartAfterAStoreThroughAnOpenMapping) {
  struct statfs system {};
  if (::statfs(folder.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC) GTEST_SKIP();
  fs::resize_file(terrain, kTooLargeToRead);
  const Descriptor file(::open(terrain.c_str(), O_RDWR | O_CLOEXEC));
  auto* cell = static_cast<volatile char*>(::mmap({}, 1, PROT_WRITE, MAP_SHARED, file.get(), 0));
  *cell = '1';
  let_rest(terrain);
  one.ask(Act::kDeclareInParts, terrain);
  *cell = '2';
  EXPECT_THAT([&] { one.ask(Act::kReadParts, terrain, {{1, 10}}); }, refuses("has not read yet"));
}

TEST_F(InputChecker, ReadsNoNewPartThroughALinkThatLeadsElsewhere) {
  fs::resize_file(terrain, kTooLargeToRead);
  fs::copy(terrain, folder / "survey");
  std::fstream(folder / "survey") << "T";
  fs::last_write_time(folder / "survey", fs::last_write_time(terrain));
  fs::create_symlink("terrain", folder / "current");
  one.ask(Act::kDeclareInParts, folder / "current");
  one.tell(other);
  fs::remove(folder / "current");
  fs::create_symlink("survey", folder / "current");
  other.ask(Act::kDeclareInParts, folder / "current");
  for (Machine* machine : {&one, &other}) {
    EXPECT_THAT(
        [&] {
          machine->ask(Act::kReadParts, folder / "current", {{1, 10}});
        },
        refuses("has not read yet"));
  }
}

TEST_F(InputChecker, ReadsNoNewPartOfAFolderWhoseFileWasRewritten) {
  const fs::path chunk = folder / "chunks" / "0";
  fs::create_directory(chunk.parent_path());
  std::ofstream(chunk) << "drizzle";
  one.ask(Act::kDeclareInParts, folder);
  one.tell(other);
  one.ask(Act::kOpen, terrain);
  one.ask(Act::kReadParts, folder, {{1, 10}});
  std::ofstream(chunk) << "storm";
  one.ask(Act::kOpen, chunk);
  // The other does not say what it opens.
  for (Machine* machine : {&one, &other}) {
    EXPECT_THAT(
        [&] {
          machine->ask(Act::kReadParts, folder, {{2, 20}});
        },
        refuses("has not read yet"));
  }
}

TEST_F(InputChecker, GoesByTheContentOfAFileInPartsThatIsCheapToRead) {
  one.ask(Act::kDeclareInParts, terrain);
  const auto before = fs::last_write_time(terrain);
  fs::last_write_time(terrain, before + std::chrono::seconds(1));
  EXPECT_THROW(one.ask(Act::kReadParts, terrain, {{1, 10}}), InDoubt);
  one.ask(Act::kReadParts, terrain, {{1, 10}});
  std::fstream(terrain) << "T";
  fs::last_write_time(terrain, before);
  EXPECT_THAT([&] { one.ask(Act::kReadParts, terrain, {{2, 20}}); }, refuses("has not read yet"));
}

TEST_F(InputChecker, TakesAnotherHostsOwnCopyOnlyIfItIsAlike) {
  // The first host's `data` leads to "first". Each of the others stands for a second host.
  for (const std::string host : {"first", "alike", "other"}) {
    fs::create_directory(folder / host);
    std::ofstream(folder / host / "rain").seekp(kTooLargeToRead / 2) << (host == "other");
    fs::resize_file(folder / host / "rain", kTooLargeToRead);
  }
  const fs::path rain = folder / "data" / "rain";
  fs::create_symlink("first", folder / "data");
  one.ask(Act::kDeclareInParts, rain);
  const auto read_on_a_host = [&](const char* target) {
    fs::remove(folder / "data");
    fs::create_symlink(target, folder / "data");
    Machine machine;
    machine.checker.learn(one.checker.ledger());
    machine.ask(Act::kDeclareInParts, rain);
    machine.ask(Act::kReadParts, rain, {{1, 10}});
  };
  EXPECT_NO_THROW(read_on_a_host("alike"));
  EXPECT_THAT([&] { read_on_a_host("other"); }, refuses("has not read yet"));
}

TEST_F(InputChecker, ServesALateModuleOfTheFirstReleaseBeforeItsCopyIsStored) {
  for (const std::string release : {"1", "2"}) {
    fs::create_directory(folder / release);
    std::ofstream(folder / release / "model.py") << "import late";
    std::ofstream(folder / release / "late.py") << release;
  }
  const fs::path late = folder / "current" / "late.py";
  fs::create_symlink("1", folder / "current");
  Machine first{{"sh", folder / "current" / "model.py"}};
  Machine second{first.command};
  first.ask(Act::kOpen, first.command[1]);
  first.tell(second);
  fs::remove(folder / "current");
  fs::create_symlink("2", folder / "current");
  EXPECT_EQ(read_file(first.ask(Act::kOpen, late).other_path), "1");
  Ledger news = first.checker.take_news();
  news.at(late).copied = false;
  second.checker.learn(news);
  EXPECT_EQ(read_file(second.ask(Act::kOpen, late).other_path), "1");
}

TEST_F(InputChecker, RefusesAModuleOfTwoReleasesThatIsFirstImportedAfterTheSwitch) {
  for (const std::string release : {"1", "2"}) {
    fs::create_directory(folder / release);
    std::ofstream(folder / release / "model.py") << "import late";
    std::ofstream(folder / release / "late.py") << release;
  }
  fs::create_symlink("1", folder / "current");
  Machine machine{{"sh", folder / "current" / "model.py"}};
  machine.ask(Act::kOpen, folder / "current" / "model.py");
  fs::remove(folder / "current");
  fs::create_symlink("2", folder / "current");
  machine.ask(Act::kOpen, folder / "1" / "late.py");
  EXPECT_THAT([&] { machine.ask(Act::kOpen, folder / "2" / "late.py"); },
              refuses("is found in its place"));
}

TEST_F(InputChecker, KeepsASmallFolderThatIsCheckedInParts) {
  const fs::path chunk = folder / "store" / "0";
  fs::create_directory(chunk.parent_path());
  std::ofstream(chunk) << "drizzle";
  one.ask(Act::kDeclareInParts, chunk.parent_path());
  std::ofstream(chunk) << "storm";
  EXPECT_EQ(read_file(one.ask(Act::kOpen, chunk).other_path), "drizzle");
  one.ask(Act::kReadParts, chunk.parent_path(), {{1, 10}});
}

TEST_F(InputChecker, AgreesOnASmallFileInPartsWithAMachineThatHasNoRoom) {
  const fs::path tile = folder / "tile";
  std::ofstream(tile) << "hills";
  while (other.contents.has_room_for(1))
    other.contents.keep(std::to_string(other.contents.copy_count()));
  one.ask(Act::kDeclareInParts, tile);
  other.ask(Act::kDeclareInParts, tile);
  EXPECT_NO_THROW(one.tell(other));
}

TEST_F(InputChecker, NoticesAnotherProgramWithTheSameTimeStamp) {
  const fs::path program = folder / "program";
  std::ofstream(program) << "one";
  fs::permissions(program, fs::perms::owner_all);
  const auto built = fs::last_write_time(program);
  ProgramGuard guard(program);
  std::ofstream(program) << "two";
  fs::last_write_time(program, built);
  EXPECT_THAT([&] { guard.check(); }, refuses("program has changed"));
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

TEST_F(InputChecker, CopiesASmallFileThatItHasHeardOfBeforeTheCopy) {
  const fs::path rain = folder / "rain";
  std::ofstream(rain) << "drizzle";
  one.ask(Act::kDeclare, rain);
  Ledger first_news = one.checker.take_news();
  first_news.at(rain).copied = false;
  other.checker.learn(first_news);
  other.ask(Act::kDeclare, rain);
  const std::string shown = other.ask(Act::kOpen, rain).other_path;
  std::ofstream(rain) << "storm";
  EXPECT_NO_THROW(other.checker.check_files(Check::kFull));
  EXPECT_EQ(read_file(shown), "drizzle");
}

TEST_F(InputChecker, TrustsNoCachedStampBeforeWhatLasts) {
  let_rest(terrain);
  one.ask(Act::kDeclare, terrain);
  cached_stamps.emplace();
  for (const fs::path& link : fs::directory_iterator("/proc/self/fd")) {
    if (std::error_code closed; fs::equivalent(link, terrain, closed))
      ::statx(AT_FDCWD, link.c_str(), 0, STATX_ALL, &(*cached_stamps)[std::stoi(link.filename())]);
  }
  std::fstream(terrain) << "T";
  EXPECT_NO_THROW(one.checker.check_files(Check::kQuick));
  for (const Check check : {Check::kForALine, Check::kFull})
    EXPECT_THAT([&] { one.checker.check_files(check); }, refuses("terrain has changed"));
  cached_stamps.reset();
}

TEST_F(InputChecker, ServesAPrivateCopyOnceAnInputWasInDoubt) {
  const fs::path tile = folder / "tiles" / "0";
  fs::create_directory(tile.parent_path());
  fs::rename(terrain, tile);
  one.ask(Act::kDeclare, tile.parent_path());
  one.checker.note_doubt(InDoubt(tile, ""));
  Machine next{.folder = folder};
  one.tell(next);
  const std::string copy = next.ask(Act::kOpen, tile).other_path;
  std::fstream(tile) << "T";
  EXPECT_TRUE(read_file(copy).starts_with("terrain"));
  std::fstream(tile) << "t";
  EXPECT_NO_THROW(next.checker.check_files(Check::kFull));
}

TEST_F(InputChecker, TakesNoPartThatMayBeOfAnUndoneEdit) {
  const fs::path store = folder / "store";
  fs::create_directory(store);
  fs::rename(std::exchange(terrain, store / "0"), store / "0");
  for (const fs::path& input : {terrain, store}) {
    let_rest(terrain);
    Machine first;
    first.ask(Act::kDeclareInParts, input);
    first.ask(Act::kOpen, terrain);
    std::fstream(terrain) << "T";
    std::fstream(terrain) << "t";
    EXPECT_THROW(first.ask(Act::kReadParts, input, {{1, 11}}), InDoubt);
    first.checker.note_doubt(InDoubt(terrain, ""));
    Machine next{.folder = folder};
    first.tell(next);
    next.ask(Act::kDeclareInParts, input);
    EXPECT_TRUE(read_file(next.ask(Act::kOpen, terrain).other_path).starts_with("terrain"));
    std::fstream(terrain) << "t";
    EXPECT_NO_THROW(next.ask(Act::kReadParts, input, {{1, 10}}));
  }
}

// The oracle knows what each act does to the bytes that a reader of the open file gets.
TEST_F(InputChecker, PassesAnInputOnlyIfItsBytesWereTheSameAllTheTime) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    fs::path name = folder / std::to_string(seed);
    fs::copy(terrain, name);
    let_rest(name);
    Machine machine{.command = {"sh", name}};
    machine.ask(Act::kOpen, name);
    const Descriptor file(::open(name.c_str(), O_WRONLY | O_CLOEXEC));
    bool differs = false;
    bool has_differed = false;
    bool is_stamped = false;
    for (unsigned acts = 1 + random() % 4; acts > 0; --acts) {
      const unsigned act = random() % 6;
      if (act < 2) ASSERT_EQ(::pwrite(file.get(), (differs = !differs) ? "T" : "t", 1, 0), 1);
      if (act == 2) ::futimens(file.get(), nullptr);
      if (act == 3) ::fchmod(file.get(), 0600 + acts);
      if (act == 4) fs::rename(name, name.native() + "-moved");
      if (act == 4) name += "-moved";
      if (act == 5 && !differs && name.filename() == std::to_string(seed))
        machine.ask(Act::kOpen, name);
      has_differed |= differs;
      is_stamped |= act <= 2;
    }
    const auto check = [&] { machine.checker.check_files(Check::kQuick); };
    SCOPED_TRACE(seed);
    if (differs) {
      EXPECT_THAT(check, refuses("has changed"));
    } else if (has_differed) {
      EXPECT_THROW(check(), InDoubt);
    } else if (!is_stamped) {
      EXPECT_NO_THROW(check());
    }
    fs::remove(name);
  }
}

TEST_F(InputChecker, DoubtsAnInputWhoseTimeWasPutBack) {
  let_rest(terrain);
  one.ask(Act::kDeclare, terrain);
  fs::last_write_time(terrain, fs::last_write_time(terrain));
  EXPECT_THROW(one.checker.check_files(Check::kQuick), InDoubt);
}

TEST_F(InputChecker, PassesOverALogThatWasNeverBegun) {
  LedgerLog(folder, {}).sync(JobId{1}, 2);
  const fs::path log = list_directory(folder / "ledgers").at(0);
  fs::rename(log, log.string().append(kTemporarySuffix));
  EXPECT_EQ(read_ledger_logs(folder, JobId{1}, [](std::uint64_t) { return true; }).damage, "");
}

class ManyInputs : public InputChecker {
 protected:
  static constexpr std::size_t kFiles = 3 * HeldFiles::kMostInQuickCheck;

  static std::ptrdiff_t open_descriptors() {
    return std::distance(fs::directory_iterator("/proc/self/fd"), {});
  }

  ManyInputs() { ::getrlimit(RLIMIT_NOFILE, &limit); }
  ~ManyInputs() override { ::setrlimit(RLIMIT_NOFILE, &limit); }

  void read_all(rlim_t most_open_files = 4096) {
    const rlimit lower{most_open_files, limit.rlim_max};
    ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &lower), 0);
    fs::create_directory(tiles);
    for (std::size_t at = 0; at < kFiles; ++at) std::ofstream(tiles / std::to_string(at)) << at;
    one.ask(Act::kDeclare, terrain);
    one.ask(Act::kDeclare, tiles);
    for (std::size_t at = 0; at < kFiles; ++at) one.ask(Act::kOpen, tiles / std::to_string(at));
  }

  rlimit limit{};
  fs::path tiles = folder / "tiles";
  std::ptrdiff_t open_before = open_descriptors();
};

TEST_F(ManyInputs, TakeABoundedNumberOfDescriptors) {
  read_all();
  EXPECT_EQ(open_descriptors() - open_before, 4096 / 8 + 1);
}

TEST_F(ManyInputs, AreAllCheckedBeforeASave) {
  read_all();
  std::fstream(tiles / "0") << 7;
  EXPECT_THAT([&] { one.checker.check_files(Check::kFull); }, refuses("tiles/0 has changed"));
}

TEST_F(ManyInputs, MayBeReplacedOnceTheyAreRead) {
  read_all(16384);
  for (const std::size_t tile : {std::size_t{0}, kFiles - 1}) {
    fs::remove(tiles / std::to_string(tile));
    std::ofstream(tiles / std::to_string(tile)) << "new";
  }
  EXPECT_NO_THROW(one.checker.check_files(Check::kFull));
}

TEST_F(ManyInputs, HideNoEditBehindARemoval) {
  read_all(16384);
  std::fstream(tiles / "0") << 7;
  fs::remove(tiles / "0");
  EXPECT_THAT([&] { one.checker.check_files(Check::kFull); }, refuses("tiles/0 has changed"));
}

TEST_F(ManyInputs, AreInDoubtIfTheyGoBeyondTheLimitAndThenAway) {
  read_all();
  fs::remove(tiles / "0");
  EXPECT_THROW(one.checker.check_files(Check::kFull), InDoubt);
}

TEST_F(ManyInputs, DisplaceNoInputThatWasNamed) {
  read_all();
  std::fstream(terrain) << "T";
  fs::remove(terrain);
  EXPECT_THAT([&] { one.checker.check_files(Check::kQuick); }, refuses("terrain has changed"));
}

// The argument is there on one host, and not on the other.
TEST_F(InputChecker, LetsHostsDifferInAnArgumentButNotInASize) {
  const std::vector<std::string> command{"sh", folder / "own"};
  Machine without{command};
  without.ask(Act::kStat, folder / "own");
  std::ofstream(folder / "own") << "1";
  Machine with{command};
  with.ask(Act::kStat, folder / "own");
  without.tell(with);
  const auto restart = [&] {
    with.checker.note_worker_start(true);
    with.ask(Act::kStat, folder / "own");
    with.checker.check_arguments();
  };
  EXPECT_NO_THROW(restart());
  fs::remove(folder / "own");
  EXPECT_NO_THROW(restart());
  std::ofstream(folder / "own") << "22";
  EXPECT_THAT(restart, refuses("own has changed"));
}

TEST_F(InputChecker, LetsGoOfAClosedFileWhoseCopyIsStoredLater) {
  const fs::path rain = folder / "rain";
  std::ofstream(rain) << "1";
  one.checker.note_file(rain, Record::Kind::kData, true);
  Record record = one.checker.ledger().at(rain);
  record.copied = false;
  other.checker.learn({{rain, record}});
  Question question{{.act = Act::kUpdate, .flags = O_RDWR}};
  rain.native().copy(question.request.path.data(), PATH_MAX - 1);
  other.checker.answer(question);
  other.checker.check_files(Check::kQuick);
  one.tell(other);
  other.checker.check_files(Check::kQuick);
  std::ofstream(rain) << "22";
  EXPECT_NO_THROW(other.checker.check_files(Check::kQuick));
}

TEST_F(InputChecker, LetsHostsDifferOnlyInAFileThatTheProgramWouldCreate) {
  for (const int creates : {0, O_CREAT}) {
    Machine here{.command = {"sh", terrain}};
    Question question{{.act = Act::kUpdate, .flags = O_RDWR | creates}};
    terrain.native().copy(question.request.path.data(), PATH_MAX - 1);
    here.checker.answer(question);
    Record elsewhere = here.checker.ledger().at(terrain);
    ++elsewhere.digest;
    ++elsewhere.first.host;
    try {
      here.checker.learn({{terrain, elsewhere}});
      ADD_FAILURE();
    } catch (const Changed& change) {
      EXPECT_EQ(here.checker.is_own_doing(change), creates != 0);
    }
  }
}

TEST(InputLedger, TakesAnAcceptedStateInEitherOrder) {
  const auto state = [](std::uint64_t finding, std::uint64_t accepted_in) {
    Ledger ledger{{"x", {.kind = Record::Kind::kState, .accepted_in = accepted_in}}};
    ledger["x"].parts.add(finding, 0);
    return ledger;
  };
  for (const bool is_first : {false, true}) {
    Ledger all = is_first ? state(7, 2) : state(5, 0);
    EXPECT_FALSE(merge(all, is_first ? state(5, 0) : state(7, 2)));
    EXPECT_EQ(encode(all).header, encode(state(7, 2)).header);
  }
}

TEST_F(InputChecker, HoldsAnArgumentToWhatAnOldLedgerSaysOfIt) {
  const std::string gone = folder / "gone";
  for (const auto& [record, name] :
       {std::pair{"the presence of ", gone}, {"the absence of ", terrain}}) {
    for (const bool was_waited_for : {false, true}) {
      Ledger old{{record + name, {.kind = Record::Kind::kData, .written = was_waited_for}}};
      migration::upgrade_arguments(old);
      Machine machine{{"sh", name}};
      machine.checker.learn(old);
      machine.checker.note_worker_start(true);
      machine.ask(Act::kStat, name);
      EXPECT_EQ(machine.checker.has_arguments_to_check(), !was_waited_for);
    }
  }
}

TEST_F(InputChecker, TakesAFolderThatAnOldLedgerHasAsMissing) {
  Ledger old{{"the absence of " + folder.string(), {.kind = Record::Kind::kData}}};
  migration::upgrade_arguments(old);
  Machine machine{{"sh", folder}};
  machine.checker.learn(old);
  machine.checker.note_worker_start(true);
  machine.ask(Act::kStat, folder);
  EXPECT_NO_THROW(machine.checker.check_arguments());
  EXPECT_FALSE(has_changed_state(old, kStateOf + folder.string()));
}

TEST(InputLedger, HoldsAMillionPartsThatComeOneByOne) {
  constexpr std::uint64_t kParts = 1'000'000;
  Ledger all;
  for (std::uint64_t count = 0; count < kParts; ++count) {
    Ledger news{{"rain", {Record::Kind::kInParts}}};
    news["rain"].parts.add(count * 7919 % kParts, count);
    subtract(news, all);  // it would take hours if it went through all
    ASSERT_FALSE(merge(all, news));
  }
  EXPECT_EQ(all["rain"].parts.size(), kParts);
  EXPECT_EQ(all["rain"].parts.find(7919), 1);
  EXPECT_LT(encode(all).header.size(), kParts * 16 + 100);
}

}  // namespace
}  // namespace polder::inputs
