#include "os/ipc/channel.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "os/ipc/worker_process.hpp"
#include "os/process/spawn.hpp"
#include "support.hpp"

namespace polder {
namespace {

class Channel : public testing::Test {
 protected:
  void start(std::vector<std::string> arguments, SharedTable* table = nullptr,
             std::optional<Rank> desk = std::nullopt) {
    worker = std::make_unique<WorkerProcess>(
        loop, arena, Command{.arguments = std::move(arguments)},
        [this](FromWorker message) {
          EXPECT_FALSE(end);
          said.push_back(std::move(message));
          if (on_message) on_message();
        },
        Process::Handlers{.on_end = [this](ProcessEnd how) { end = how; },
                          .on_error = [this](std::string_view line) { errors += line; }},
        table, desk);
  }

  template <class Message>
  Message next() {
    EXPECT_TRUE(run_until(loop, [&] { return !said.empty() || end; }));
    Message message = std::get<Message>(std::move(said.at(0)));
    said.erase(said.begin());
    return message;
  }

  std::vector<Parcel> echo(std::vector<Blob> blobs) {
    worker->send(to_worker::Found{std::move(blobs)});
    return next<from_worker::Send>().parcels;
  }

  asio::io_context loop;
  Arena arena;
  std::unique_ptr<WorkerProcess> worker;
  std::vector<FromWorker> said;
  std::function<void()> on_message;
  std::optional<ProcessEnd> end;
  std::string errors;
};

TEST_F(Channel, IsAbsentWithoutAnAgent) { EXPECT_EQ(connect_to_agent(), nullptr); }

bool has_rung(const SharedTable& table) {
  pollfd bell{.fd = table.bell(), .events = POLLIN};
  return ::poll(&bell, 1, 0) > 0;
}

TEST_F(Channel, WakesTheAgentOnlyForTheLastPartOfARound) {
  const auto table = SharedTable::create({Rank{0}, 2});
  start({TEST_WORKER, "part"}, table.get(), Rank{0});
  ASSERT_TRUE(run_until(loop, [&] { return errors == "sent"; }));
  EXPECT_FALSE(has_rung(*table));
  EXPECT_TRUE(said.empty());

  const auto first = std::move(worker);
  start({TEST_WORKER, "part"}, table.get(), Rank{1});
  ASSERT_TRUE(run_until(loop, [&] { return errors == "sentsent"; }));
  EXPECT_TRUE(has_rung(*table));
  first->collect();
  worker->collect();
  EXPECT_EQ(said.size(), 4);
}

TEST_F(Channel, PassesPiecesByReferenceWithTheirDigests) {
  start({TEST_WORKER, "echo"});
  const Piece piece = random_piece(40'000, 1, arena);
  const Digest digest = piece->digest();
  const auto parcels = echo({{piece}});
  EXPECT_EQ(parcels[0].body[0], piece);
  EXPECT_TRUE(arena.offset_of(*parcels[1].body[0]));
  EXPECT_FALSE(parcels[1].body[0]->known_digest());
  EXPECT_EQ(parcels[1].body[0]->digest(), digest);
}

TEST_F(Channel, CopiesPiecesFromTheHeapInBothDirections) {
  start({TEST_WORKER, "echo-from-heap"});
  for (const std::size_t size : {1, 2047, 2048, 4096, 4097, 262'144}) {
    const Blob blob{random_piece(size, size)};
    for (const Parcel& parcel : echo({blob})) EXPECT_EQ(to_bytes(parcel.body), to_bytes(blob));
  }
}

TEST_F(Channel, CarriesHugeHeadersWithoutBlockingTheAgent) {
  start({TEST_WORKER, "echo"});
  Blob blob(5000, random_piece(2000, 1));
  blob.insert(blob.end(), 5000, random_piece(5000, 2, arena));
  ::kill(worker->pid(), SIGSTOP);
  for (int count = 0; count < 3; ++count) worker->send(to_worker::Found{{blob}});
  ::kill(worker->pid(), SIGCONT);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(to_bytes(next<from_worker::Send>().parcels[1].body), to_bytes(blob));
  }
}

TEST_F(Channel, ReusesSlotsAndNeverOneThatIsStillHeld) {
  start({TEST_WORKER, "echo"});
  const Blob first{random_piece(40'000, 0)};
  const auto kept = echo({first});
  for (std::uint64_t step = 1; step < 500; ++step) {
    const Blob blob{random_piece(40'000, step, arena)};
    ASSERT_EQ(to_bytes(echo({blob})[1].body), to_bytes(blob));
  }
  EXPECT_EQ(to_bytes(kept[1].body), to_bytes(first));
  EXPECT_LE(arena.bytes_in_use() + arena.bytes_free(), 16 * slot_bytes(size_class_of(40'000)));
}

TEST_F(Channel, PiecesOutliveTheirWorker) {
  start({TEST_WORKER, "echo"});
  const Blob blob{random_piece(kMaxPieceBytes, 0)};
  const Blob copy = echo({blob})[1].body;
  worker.reset();
  ASSERT_TRUE(run_until(loop, [&] { return arena.bytes_in_use() == kMaxPieceBytes; }));
  EXPECT_EQ(to_bytes(copy), to_bytes(blob));
}

TEST_F(Channel, LoansEndOnlyWhenAWorkerBehindAScriptIsDead) {
  start({"sh", "-c", TEST_WORKER " scribble; exit"});
  EXPECT_NE(std::stoi(next<from_worker::Hint>().text), worker->pid());
  worker.reset();
  EXPECT_GT(arena.bytes_in_use(), 0);
  ASSERT_TRUE(run_until(loop, [&] { return arena.bytes_in_use() == 0; }));

  const Blob reused = to_blob(std::vector<std::byte>(4 * kMaxPieceBytes), arena);
  ::usleep(20'000);
  EXPECT_THAT(to_bytes(reused), testing::Each(std::byte{0}));
  EXPECT_FALSE(end);
}

TEST_F(Channel, TheEndComesAfterAllThatWasSaid) {
  start({TEST_WORKER});
  ASSERT_TRUE(run_until(loop, [&] { return end.has_value(); }));
  ASSERT_EQ(said.size(), 1000);
  EXPECT_EQ(std::get<from_worker::Hint>(said.back()).text, "999");
  EXPECT_EQ(errors, "last words");
  EXPECT_EQ(end->status, 3);
}

TEST_F(Channel, AHandlerMayDestroyTheWorker) {
  on_message = [&] { worker.reset(); };
  start({TEST_WORKER});
  loop.run();
  EXPECT_EQ(said.size(), 1);
  EXPECT_FALSE(end);
}

TEST_F(Channel, AWorkerThatGarblesItIsEnded) {
  start({TEST_WORKER, "garble"});
  ASSERT_TRUE(run_until(loop, [&] { return end.has_value(); }));
  EXPECT_EQ(end->signal, SIGABRT);
}

TEST_F(Channel, ABusyWorkerBehindAScriptDiesWithItsAgent) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  const Pipe pipe = make_pipe();
  pid_t orphan = 0;
  const pid_t agent = ::fork();
  if (agent == 0) {
    loop.notify_fork(asio::io_context::fork_child);
    start({"sh", "-c", TEST_WORKER " scribble; exit"});
    orphan = std::stoi(next<from_worker::Hint>().text);
    std::ignore = ::write(pipe.writing.get(), &orphan, sizeof orphan);
    ::raise(SIGKILL);
  }
  ASSERT_EQ(::read(pipe.reading.get(), &orphan, sizeof orphan), sizeof orphan);
  while (::wait(nullptr) > 0) continue;
  EXPECT_LT(::kill(orphan, 0), 0);
  ::prctl(PR_SET_CHILD_SUBREAPER, 0);
}

}  // namespace
}  // namespace polder
