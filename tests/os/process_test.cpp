#include "os/process/process.hpp"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <asio/post.hpp>
#include <csignal>
#include <future>

#include "model/errors.hpp"
#include "os/files/files.hpp"
#include "os/process/spawn.hpp"
#include "support.hpp"

namespace polder {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Outcome {
  std::vector<std::string> output;
  std::vector<std::string> errors;
  std::string end;
};

Outcome run(const Command& command) {
  asio::io_context loop;
  Outcome outcome;
  const Process process(loop, command,
                        {[&](ProcessEnd end) { outcome.end = end.describe(); },
                         [&](std::string_view line) { outcome.output.emplace_back(line); },
                         [&](std::string_view line) { outcome.errors.emplace_back(line); }});
  loop.run();
  return outcome;
}

Command shell(const std::string& script) { return {.arguments = {"sh", "-c", script}}; }

TEST(Process, AStartThatBlocksLeavesTheLoopFree) {
  asio::io_context loop;
  const auto work = asio::make_work_guard(loop);
  std::promise<void> loop_ran;
  Starter starter{[ran = loop_ran.get_future().share()] { ran.wait(); }};
  std::vector<std::string> heard;
  const auto start = [&](const std::string& program) {
    return std::make_unique<Process>(
        loop, Command{.arguments = {program}, .starter = &starter},
        Process::Handlers{.on_end = [&](ProcessEnd end) { heard.push_back(end.describe()); },
                          .on_start = [&](const std::string& why) { heard.push_back(why); }});
  };
  start("true").reset();
  const auto missing = start("/no/such/program");
  const auto kept = start("true");
  EXPECT_EQ(kept->pid(), 0);
  asio::post(loop, [&] { loop_ran.set_value(); });
  while (heard.size() < 3) loop.run_one();
  EXPECT_THAT(heard, ElementsAre(HasSubstr("cannot run"), "", "exited with status 0"));
}

TEST(Process, ReportsLinesAndThenTheEnd) {
  const Outcome outcome = run(shell("echo one; echo; echo bad >&2; printf two; exit 3"));
  EXPECT_THAT(outcome.output, ElementsAre("one", "", "two"));
  EXPECT_THAT(outcome.errors, ElementsAre("bad"));
  EXPECT_EQ(outcome.end, "exited with status 3");
  EXPECT_EQ(run(shell("kill -TERM $$")).end, "was killed by SIGTERM");
}

TEST(Process, CutsEndlessLines) {
  EXPECT_THAT(
      run(shell("head -c 150000 /dev/zero")).output,
      ElementsAre(testing::SizeIs(65'536), testing::SizeIs(65'536), testing::SizeIs(18'928)));
}

TEST(Process, GivesTheChildItsEnvironmentDirectoryAndOnlyItsDescriptors) {
  const Pipe pipe = make_pipe();
  const Descriptor unrelated(::fcntl(pipe.writing.get(), F_DUPFD, 50));
  Command command = shell("echo $HOME; pwd; ls /proc/$$/fd; exit");
  command.environment = {{"HOME", "elsewhere"}};
  command.directory = "/usr";
  command.descriptors = {{7, pipe.reading.get()}};
  EXPECT_THAT(run(command).output, ElementsAre("elsewhere", "/usr", "0", "1", "2", "7"));
}

TEST(Process, DestroyingItKillsItsWholeGroup) {
  asio::io_context loop;
  Pipe pipe = make_pipe();
  Command command = shell("sleep 1000 & echo started; wait");
  command.own_group = true;
  command.niceness = 3;
  command.descriptors = {{7, pipe.writing.get()}};
  bool started = false;
  std::optional<Process> process;
  process.emplace(loop, command,
                  Process::Handlers{[](ProcessEnd) { ADD_FAILURE(); },
                                    [&](std::string_view) { started = true; }});
  ASSERT_TRUE(run_until(loop, [&] { return started; }));
  const pid_t pid = process->pid();
  EXPECT_EQ(::getpgid(pid), pid);
  EXPECT_EQ(::getpriority(PRIO_PROCESS, pid), std::min(19, ::getpriority(PRIO_PROCESS, 0) + 3));

  process.reset();
  loop.run();
  EXPECT_LT(::kill(pid, 0), 0);
  pipe.writing = {};
  char byte = 0;
  EXPECT_EQ(::read(pipe.reading.get(), &byte, 1), 0);  // so `sleep` is gone too
}

// As on an older kernel. It holds for one new thread, and for that thread's children.
Outcome run_without(std::uint32_t system_call, const Command& command) {
  const auto filtered = [&] {
    std::array<sock_filter, 4> steps{
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{steps.size(), steps.data()};
    checked(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
    checked(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "seccomp");
    return run(command);
  };
  return std::async(std::launch::async, filtered).get();
}

TEST(Process, NeedsNoCloseRange) {
  const Descriptor inheritable(::fcntl(STDERR_FILENO, F_DUPFD, 100));
  const Command command = shell("[ -e /proc/self/fd/" + std::to_string(inheritable.get()) + " ]");
  EXPECT_EQ(run_without(SYS_close_range, command).end, "exited with status 1");
}

TEST(Process, NamesAKernelThatIsTooOld) {
  EXPECT_THAT([] { run_without(SYS_pidfd_open, shell("true")); },
              testing::ThrowsMessage<UsageError>(HasSubstr("Linux 5.3 or later")));
}

TEST(Process, SaysWhyAProgramCannotRun) {
  const TemporaryDirectory directory;
  const auto why = [](const std::string& program) {
    return message_of<UsageError>([&] { run({.arguments = {program}}); });
  };
  EXPECT_THAT(why("no-such-program"), HasSubstr("not on PATH"));
  EXPECT_THAT(why(directory / "missing"), HasSubstr("No such file"));
  write_durably(directory / "model.py", "");
  EXPECT_THAT(why(directory / "model.py"), HasSubstr("write /usr/bin/python3 "));
  write_durably(directory / "script", "#!/no/such/interpreter\n");
  EXPECT_THAT(why(directory / "script"), HasSubstr("not an executable file"));
#ifndef __SANITIZE_THREAD__  // it turns vfork into fork, so the child cannot report back
  std::filesystem::permissions(directory / "script", std::filesystem::perms::owner_all);
  EXPECT_THAT(why(directory / "script"), HasSubstr("interpreter"));
#endif
}

}  // namespace
}  // namespace polder
