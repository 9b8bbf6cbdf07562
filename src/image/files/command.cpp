#include "image/files/command.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "image/files/obstacle.hpp"
#include "os/files/files.hpp"
#include "os/ipc/write_notice.hpp"
#include "os/process/fuse.hpp"
#include "polder/error.hpp"
#include "polder/pages.hpp"

namespace polder::image {
namespace {

// A ticket has this while its command runs, and then the status after it. Zeros fill up that
// head, and the list of os/ipc/write_notice.hpp follows.
constexpr std::string_view kBegun = " ";
constexpr std::size_t kHeadBytes = 16;
constexpr const char* kUnheard = ".unheard";
constexpr int kAnswerDescriptor = 3;
constexpr int kSignOfLifeGapMs = 250;
constexpr std::size_t kPipeBytes = 1 << 16;

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    checked(::pipe2(ends.data(), O_CLOEXEC), "pipe");
    from = Descriptor(ends[0]);
    to = Descriptor(ends[1]);
  }

  std::string read() const {
    std::string bytes(kPipeBytes, '\0');
    bytes.resize(std::max(TEMP_FAILURE_RETRY(::read(from.get(), bytes.data(), bytes.size())), 0L));
    return bytes;
  }

  Descriptor from;
  Descriptor to;
};

// The child has `given` under each of these numbers.
pid_t spawn(std::vector<const char*> words, const Descriptor& given = {},
            std::initializer_list<int> numbers = {}) {
  words.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (const int number : numbers)
    ::posix_spawn_file_actions_adddup2(&actions, given.get(), number);
  pid_t child = 0;
  const int error = ::posix_spawn(&child, words[0], &actions, nullptr,
                                  const_cast<char* const*>(words.data()), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  errno = error;
  return checked(error == 0 ? child : -1, "cannot start the program's command");
}

std::vector<const char*> shell_for(const std::string& folder, const std::string& line) {
  return {"/bin/sh", "-c", R"(cd "$0" && exec sh -c "$1")", folder.c_str(), line.c_str()};
}

int status_at_end_of(pid_t child) {
  int status = 0;
  checked(::waitpid(child, &status, 0), "waitpid");
  return status;
}

void add_with_contents(const std::string& name, std::set<std::string>& names) {
  names.insert(name);
  const Descriptor folder = open_unseen(name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!folder) return;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(path_of(folder), unreadable)) {
    const std::string last = entry.path().filename();
    if (!last.starts_with(kUndoPrefix)) add_with_contents(fmt::format("{}/{}", name, last), names);
  }
}

std::string suffix_of_background(int rank) { return fmt::format("-{}.ticket.background", rank); }

// A command and all that it starts. Their output passes through here, since they would die of
// writing to a worker's pipe that nobody reads any more.
class Family {
 public:
  Family(const std::string& folder, const std::string& line) {
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
    shell_ = spawn(shell_for(folder, line), output_.to, {STDOUT_FILENO, STDERR_FILENO});
    ::fcntl(output_.from.get(), F_SETFL, O_NONBLOCK);
    std::signal(SIGPIPE, SIG_IGN);
    sigset_t endings{};
    ::sigaddset(&endings, SIGCHLD);
    ::sigprocmask(SIG_BLOCK, &endings, nullptr);
    endings_ = Descriptor(checked(::signalfd(-1, &endings, SFD_NONBLOCK), "signalfd"));
  }

  int await_shell() {
    while (reap() && !status_) await_news();
    return status_.value();
  }
  void await_all() {
    while (reap()) await_news();
  }

  // Whether any is left.
  bool reap() {
    pid_t ended = 0;
    for (int status = 0; (ended = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == shell_) status_ = status;
    }
    const std::string text = output_.read();
    std::fwrite(text.data(), 1, text.size(), stderr);
    return ended == 0;
  }

 private:
  void await_news() const {
    std::array sources{pollfd{output_.from.get(), POLLIN}, pollfd{endings_.get(), POLLIN}};
    ::poll(sources.data(), sources.size(), -1);
    for (signalfd_siginfo ending{}; ::read(endings_.get(), &ending, sizeof ending) > 0;) {
    }
  }

  Pipe output_;
  Descriptor endings_;
  pid_t shell_ = 0;
  std::optional<int> status_;
};

}  // namespace

std::string name_of_ticket(const Author& author) {
  return fmt::format("{:016x}-{}-{}-{}.ticket", author.timeline, author.now().of_job,
                     author.now().of_pod, author.rank);
}

std::set<std::string> names_on_ticket(const std::string& ticket) {
  std::istringstream list(read_at(open_unseen(ticket), kHeadBytes, status_unseen(ticket).size));
  std::set<std::string> names;
  for (std::string name; std::getline(list, name, '\0');) {
    if (name.starts_with('-')) {
      if (!stat_unseen(name.substr(1), false)) names.insert(name.substr(1));
    } else if (name.ends_with('/')) {
      names.insert(std::filesystem::path(name).parent_path());
    } else {
      add_with_contents(name, names);
    }
  }
  return names;
}

void tell_of_files_on(const std::string& ticket) {
  for (const std::string& name : names_on_ticket(ticket)) {
    if (!S_ISDIR(status_of(name, false).mode)) write_notice::tell_of_name(AT_FDCWD, name.c_str());
  }
}

void tell_of_unheard_commands(Notebooks& books) {
  const std::shared_ptr<Notebook> home = books.home();
  if (!home) return;
  const std::string running = suffix_of_background(books.author().rank);
  for (std::filesystem::path path : list_directory(home->file(""))) {
    if (path.native().ends_with(running + kUnheard)) {
      ::syscall(SYS_unlink, path.c_str());
      path.replace_extension();
    }
    if (path.native().ends_with(running)) tell_of_files_on(path.replace_extension());
  }
}

long run_command(const Change& command) {
  return status_at_end_of(spawn(shell_for(command.path, command.text)));
}

std::optional<long> run_command(const Change& command, const std::string& ticket,
                                core::Worker& worker) {
  Pipe answer;
  status_at_end_of(spawn(
      {"/proc/self/exe", kMinderOption, ticket.c_str(), command.path.c_str(), command.text.c_str()},
      std::exchange(answer.to, {}), {kAnswerDescriptor}));
  for (pollfd source{answer.from.get(), POLLIN}; ::poll(&source, 1, kSignOfLifeGapMs) <= 0;)
    core::tell_of_command(worker);
  const std::string text = answer.read();
  return text.size() > kBegun.size() ? std::optional(std::stol(text)) : std::nullopt;
}

int mind_command(const std::string& ticket, const std::string& folder, const std::string& line) {
  ::prctl(PR_SET_NAME, kMinderName);
  if (checked(::fork(), "fork") != 0) return 0;
  ::setsid();
  Descriptor answer(kAnswerDescriptor);
  ::fcntl(answer.get(), F_SETFD, FD_CLOEXEC);
  Descriptor file = open_unseen(ticket, O_RDWR | O_DSYNC);
  ::flock(file.get(), LOCK_EX);
  if (const std::string earlier = read_at(file, 0, kHeadBytes); !earlier.empty())
    return ::write(answer.get(), earlier.data(), std::strlen(earlier.c_str())) < 0 ? 1 : 0;
  std::string head(kBegun);
  head.resize(kHeadBytes);
  checked(write_at(file, 0, head), "cannot write " + ticket);
  ::setenv(write_notice::kListVariable, ticket.c_str(), 1);

  Family family(folder, line);
  const std::string result = fmt::format("{}{}", kBegun, family.await_shell());
  // Or a power cut could leave the ticket, and take away what the command has written.
  const std::array disks{open_unseen(folder), open_unseen(ticket)};
  const auto sync_disks = [&] {
    for (const Descriptor& disk : disks) ::syncfs(disk.get());
  };
  const std::string mark = ticket + ".background";
  const Descriptor background =
      family.reap() ? open_unseen(mark, O_RDWR | O_CREAT | O_DSYNC) : Descriptor();
  if (::flock(background.get(), LOCK_EX) == 0) write_at(background, 0, line);
  sync_disks();
  write_at(std::exchange(file, {}), 0, result);
  const bool is_heard = ::write(answer.get(), result.data(), result.size()) > 0;
  answer = {};
  family.await_all();
  const char* const agent = std::getenv(write_notice::kPageVariable);
  if (background && agent != nullptr && !stat_unseen(agent)) create_unseen(mark + kUnheard);
  if (background) sync_disks();
  ::syscall(SYS_unlink, mark.c_str());
  return is_heard ? 0 : 1;
}

void require_no_command_cut_short(Notebooks& books, bool awaits_them) {
  const std::shared_ptr<Notebook> home = books.home();
  if (!home) return;
  for (const std::filesystem::path& path : list_directory(home->file(""))) {
    if (!path.native().ends_with(suffix_of_background(books.author().rank))) continue;
    const Descriptor mark = open_unseen(path);
    const std::string line = read_at(mark, 0, kPipeBytes);
    if (awaits_them && mark && ::flock(mark.get(), LOCK_SH | LOCK_NB) < 0) {
      fmt::print(
          stderr,
          "--collect waits for what `{}` has left running. End that if it writes no result\n",
          line);
      TEMP_FAILURE_RETRY(::flock(mark.get(), LOCK_SH));
    }
    if (line.empty() || ::flock(mark.get(), LOCK_SH | LOCK_NB) < 0 || links_of(mark) == 0) continue;
    throw Obstacle(fmt::format(
        "what the program's command `{}` left running has been cut short by a fault. Finish that "
        "by hand if it is needed, remove {}, and resume",
        line, path.native()));
  }
}

}  // namespace polder::image
