// What `polder status` makes of real directories, around the moment that their agents exit.
#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "agent/disk/save_folder.hpp"
#include "agent/disk/stored_form.hpp"
#include "cli/commands.hpp"
#include "cli/status/job_status.hpp"
#include "model/codec.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"
#include "os/process/spawn.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// A killed process keeps its lock until its memory is freed. Here a child keeps it instead.
struct SlowToDie {
  explicit SlowToDie(const fs::path& directory) {
    auto [child_waits, child_release] = make_pipe();
    pid = checked(::fork(), "fork");
    if (pid == 0) {
      child_release = {};
      const DirectoryLock lock(directory);
      char byte = 0;
      if (::fork() == 0) ::_exit(static_cast<int>(::read(child_waits.get(), &byte, 1)));
      ::raise(SIGSTOP);
      ::_exit(0);
    }
    release = std::move(child_release);
    siginfo_t ignored;
    checked(::waitid(P_PID, pid, &ignored, WSTOPPED), "waitid");
  }
  ~SlowToDie() {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }

  pid_t pid = 0;
  Descriptor release;
};

// A job of one seat. Job save 6 was reported, and the files of 9 are whole too.
class Sighted : public testing::Test {
 protected:
  Sighted() {
    const SaveFolder saves(machine_);
    create_directories_durably(saves.path());
    for (const Superstep superstep : {Superstep{6}, Superstep{9}}) {
      const Save save{{kJobLevel, superstep}, {{{.superstep = superstep}}}};
      const SaveFile file{.job = record_.job, .save = save, .run = record_.run, .seat_count = 1};
      write_save_file(saves.path_of(file), file, encode(file));
    }
    write_record();
    report_.status.pods.push_back({.view = {.seats = {report_.member}}});
  }
  ~Sighted() override { fs::remove_all(job_); }

  void write_record() { write_record_file(machine_ / kRecordFile, record_); }
  JobStatus status() const { return read_job_status(job_).value(); }

  const fs::path job_ = fs::temp_directory_path() / fmt::format("polder-sighted-{}", ::getpid());
  const fs::path machine_ = job_ / "m0";
  DiskRecord record_{.job = JobId{1}, .run = 1, .seats = {Seat{0}}, .job_save = Superstep{6}};
  AgentReport report_{.shape = Shape::parse("1"),
                      .member = {MachineId{1}, "m0"},
                      .host = host_name(),
                      .pid = ::getpid(),
                      .status = {.started = true, .pod = Pod{0}, .job_save = Superstep{6}},
                      .seats = 1};
};

TEST_F(Sighted, TheDisksDecideOnlyOnceTheAgentsHaveWrittenAll) {
  std::optional<DirectoryLock> lock(machine_);
  report_.left = true;
  report_.ending = {Outcome::kHalted, "why", Superstep{6}};
  write_report(machine_, report_);
  EXPECT_LT(status().saved, Superstep{9}) << "the agent may still be writing";

  lock.reset();
  EXPECT_EQ(status().saved, Superstep{9});
  EXPECT_EQ(status().job_save, Superstep{6}) << "nobody has counted the copies of 9";
}

TEST_F(Sighted, TheNextRunsLockDoesNotReviveAReport) {
  const DirectoryLock lock(machine_);
  write_report(machine_, report_);
  EXPECT_EQ(status().state, JobState::kRunning);

  report_.pid = ::getppid();
  write_report(machine_, report_);
  EXPECT_EQ(status().state, JobState::kHalted);
  EXPECT_EQ(read_job_status(machine_).value().state, JobState::kHalted);
}

TEST_F(Sighted, TheCommandWaitsForTheFinalJobSave) {
  std::optional<DirectoryLock> lock(machine_);
  report_.left = true;
  report_.ending = {Outcome::kHalted, "why", Superstep{6}};
  write_report(machine_, report_);
  const std::jthread agent([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    lock.reset();
  });
  testing::internal::CaptureStdout();
  show_status(job_, StatusForm::kJson);
  EXPECT_EQ(nlohmann::json::parse(testing::internal::GetCapturedStdout()).at("saved_in_memory"), 9);
}

TEST_F(Sighted, AKilledAgentIsGoneBeforeItsLockIs) {
  const SlowToDie agent(machine_);
  report_.pid = agent.pid;
  write_report(machine_, report_);
  EXPECT_EQ(status().state, JobState::kRunning);

  ::kill(agent.pid, SIGKILL);
  EXPECT_EQ(status().state, JobState::kHalted);
  EXPECT_EQ(read_job_status(machine_).value().state, JobState::kHalted);
  EXPECT_TRUE(DirectoryLock::is_held(machine_));

  report_.host = "another-host";
  write_report(machine_, report_);
  EXPECT_EQ(status().state, JobState::kRunning) << "this host's processes say nothing of it";
}

TEST_F(Sighted, AKilledLauncherIsNoLongerStartingItsJob) {
  const SlowToDie launcher(job_);
  report_.status = {};
  write_report(machine_, report_);
  EXPECT_EQ(status().state, JobState::kStarting);

  ::kill(launcher.pid, SIGKILL);
  EXPECT_EQ(status().state, JobState::kHalted);
}

TEST_F(Sighted, NoSignalGoesToAProcessThatALockMerelyNames) {
  const SlowToDie bystander(job_ / "elsewhere");
  const Descriptor forged(::open((machine_ / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_len = bystander.pid};
  ASSERT_EQ(::fcntl(forged.get(), F_OFD_SETLK, &range), 0);
  report_.pid = bystander.pid;
  write_report(machine_, report_);
  const std::jthread owner([&](const std::stop_token& done) {
    const auto is_signalled = [&] {
      const std::string text = read_file(fmt::format("/proc/{}/status", bystander.pid));
      return text.find("ShdPnd:\t0000000000000000") == std::string::npos;
    };
    while (!done.stop_requested() && !is_signalled())
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    EXPECT_FALSE(is_signalled());
    ::kill(bystander.pid, SIGKILL);  // which ends a stop that waits for it
    range.l_type = F_UNLCK;
    ::fcntl(forged.get(), F_OFD_SETLK, &range);
  });

  EXPECT_THROW(stop_job(job_), UsageError);
  EXPECT_THROW(drain_machine(job_, "m0"), UsageError);
}

}  // namespace
}  // namespace polder
