#include "os/process/process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <optional>
#include <sstream>

#include "model/errors.hpp"
#include "os/process/spawn.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxLineBytes = std::size_t{64} * 1024;
constexpr std::chrono::milliseconds kBackedUpRest{5};
constexpr auto kReadable = asio::posix::descriptor_base::wait_read;

// Empty if the action does not throw.
std::string failure_of(const std::function<void()>& action) {
  try {
    action();
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

// Hands over a pipe's bytes as lines.
class LineReader : public std::enable_shared_from_this<LineReader> {
 public:
  LineReader(asio::io_context& loop, Descriptor pipe, LineHandler on_line,
             std::function<bool()> is_backed_up)
      : pipe_(loop, pipe.release()),
        rest_(loop),
        on_line_(std::move(on_line)),
        is_backed_up_(std::move(is_backed_up)) {
    pipe_.non_blocking(true);
  }

  void await_input() {
    if (!pipe_.is_open()) return;
    if (is_backed_up_ && is_backed_up_()) {
      rest_.expires_after(kBackedUpRest);
      return rest_.async_wait(
          [self = shared_from_this()](std::error_code) { self->await_input(); });
    }
    pipe_.async_wait(kReadable, [self = shared_from_this()](std::error_code) {
      if (self->read(kMaxLineBytes) == 0) self->finish();
      self->await_input();
    });
  }

  // Does not wait for the pipe to close, which a child's own children may put off for ever.
  void finish() {
    int waiting = 0;
    if (!pipe_.is_open()) return;
    ::ioctl(pipe_.native_handle(), FIONREAD, &waiting);
    read(static_cast<std::size_t>(waiting));
    if (pipe_.is_open() && !text_.empty()) on_line_(text_);
    close();
  }

  void close() { pipe_.close(); }

 private:
  ssize_t read(std::size_t most) {
    const auto buffer = std::make_unique_for_overwrite<char[]>(most);
    const ssize_t count = ::read(pipe_.native_handle(), buffer.get(), most);
    if (count > 0) text_.append(buffer.get(), static_cast<std::size_t>(count));

    std::string_view rest = text_;
    while (pipe_.is_open()) {
      const std::size_t length = std::min(rest.find('\n'), kMaxLineBytes);
      if (length >= rest.size()) break;
      on_line_(rest.substr(0, length));
      rest.remove_prefix(length + (rest[length] == '\n' ? 1 : 0));
    }
    text_.erase(0, text_.size() - rest.size());
    return count;
  }

  asio::posix::stream_descriptor pipe_;
  asio::steady_timer rest_;
  LineHandler on_line_;
  std::function<bool()> is_backed_up_;
  std::string text_;
};

}  // namespace

// Outlives its Process until the child is reaped. Until then the pid cannot name anyone else.
class Process::Watch : public std::enable_shared_from_this<Watch> {
 public:
  Watch(asio::io_context& loop, Command command, Handlers handlers)
      : loop_(loop),
        command_(std::move(command)),
        on_start_(std::move(handlers.on_start)),
        on_end_(std::move(handlers.on_end)),
        is_backed_up_(std::move(handlers.is_backed_up)),
        captures_{Capture{STDOUT_FILENO, std::move(handlers.on_output)},
                  Capture{STDERR_FILENO, std::move(handlers.on_error)}},
        pidfd_(loop) {
    for (auto& [number, ours] : command_.descriptors) {
      ours = hold(Descriptor(checked(::fcntl(ours, F_DUPFD_CLOEXEC, 0), "cannot start a process")));
    }
  }

  void start() {
    if (command_.starter == nullptr) return watch(spawn_with_streams());
    command_.starter->thread.add([self = shared_from_this()]() mutable {
      pid_t pid = 0;
      const std::string failure = failure_of([&] { pid = self->spawn_unless_abandoned(); });
      asio::io_context& loop = self->loop_;
      asio::post(loop, [self = std::move(self), pid, failure] { self->note_start(pid, failure); });
    });
  }

  void abandon() {
    abandoned_ = true;
    signal(SIGKILL);
    for (const auto& reader : readers_) reader->close();
  }

  void signal(int number) const {
    if (pid_ != 0 && !reaped_) ::kill(command_.own_group ? -pid_ : pid_, number);
  }

  void flush_lines() {
    for (const auto& reader : readers_) reader->finish();
  }

  pid_t pid() const { return pid_; }

 private:
  struct Capture {
    int stream = 0;
    LineHandler on_line;
    Descriptor pipe;
  };

  int hold(Descriptor childs_end) { return childs_ends_.emplace_back(std::move(childs_end)).get(); }

  // They are made only now, since hundreds may be waiting for their turn.
  pid_t spawn_with_streams() {
    std::vector<Descriptor> ends;
    ends.emplace_back(checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
    Command command = command_;
    command.descriptors.emplace(STDIN_FILENO, ends.back().get());
    for (Capture& capture : captures_) {
      if (!capture.on_line) continue;
      Pipe pipe = make_pipe();
      command.descriptors[capture.stream] = ends.emplace_back(std::move(pipe.writing)).get();
      capture.pipe = std::move(pipe.reading);
    }
    return spawn(command);
  }

  // On the starter's thread.
  pid_t spawn_unless_abandoned() {
    if (abandoned_) return 0;
    command_.starter->check();
    return spawn_with_streams();
  }

  void note_start(pid_t pid, std::string failure) {
    if (pid != 0) failure = failure_of([&] { watch(pid); });
    abandoned_ ? signal(SIGKILL) : on_start_(failure);
  }

  void watch(pid_t pid) {
    pid_ = pid;
    childs_ends_.clear();
    const auto pidfd = static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0));
    const bool is_too_old = pidfd < 0 && errno == ENOSYS;
    if (pidfd < 0) signal(SIGKILL);
    if (is_too_old) {
      throw UsageError("this kernel lacks pidfd_open. Polder needs Linux 5.3 or later");
    }
    pidfd_.assign(checked(pidfd, "cannot watch a process"));
    for (Capture& capture : captures_) {
      if (!capture.pipe || abandoned_) continue;
      readers_.push_back(std::make_shared<LineReader>(loop_, std::move(capture.pipe),
                                                      std::move(capture.on_line), is_backed_up_));
      readers_.back()->await_input();
    }
    pidfd_.async_wait(kReadable, [self = shared_from_this()](std::error_code) { self->reap(); });
  }

  void reap() {
    int status = 0;
    while (::waitpid(pid_, &status, 0) < 0 && errno == EINTR) continue;
    reaped_ = true;
    pidfd_.close();
    flush_lines();
    if (abandoned_ || !on_end_) return;
    on_end_(WIFSIGNALED(status) ? ProcessEnd{.signal = WTERMSIG(status)}
                                : ProcessEnd{.status = WEXITSTATUS(status)});
  }

  asio::io_context& loop_;
  Command command_;
  std::vector<Descriptor> childs_ends_;  // open until it has started
  std::function<void(const std::string&)> on_start_;
  std::function<void(ProcessEnd)> on_end_;
  std::function<bool()> is_backed_up_;
  std::array<Capture, 2> captures_;
  asio::posix::stream_descriptor pidfd_;
  std::vector<std::shared_ptr<LineReader>> readers_;
  pid_t pid_ = 0;
  bool reaped_ = false;
  std::atomic<bool> abandoned_ = false;
};

Process::Process(asio::io_context& loop, const Command& command, Handlers handlers)
    : watch_(std::make_shared<Watch>(loop, command, std::move(handlers))) {
  watch_->start();
}

Process::~Process() { watch_->abandon(); }
pid_t Process::pid() const { return watch_->pid(); }
void Process::flush_lines() { watch_->flush_lines(); }
void Process::signal(int number) { watch_->signal(number); }

std::string ProcessEnd::describe() const {
  if (signal == 0) return fmt::format("exited with status {}", status);
  const char* name = ::sigabbrev_np(signal);
  return name != nullptr ? fmt::format("was killed by SIG{}", name)
                         : fmt::format("was killed by signal {}", signal);
}

std::filesystem::path own_program() {
  // Once the file has been replaced, the link names one that is "(deleted)".
  static const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

std::vector<std::string> output_of(const std::vector<std::string>& command) {
  asio::io_context loop;
  std::vector<std::string> lines;
  std::string complaint;
  std::optional<ProcessEnd> end;
  const Process process(loop, {.arguments = command},
                        {.on_end = [&](ProcessEnd how) { end = how; },
                         .on_output = [&](std::string_view line) { lines.emplace_back(line); },
                         .on_error = [&](std::string_view line) { complaint = line; }});
  while (!end) loop.run_one();
  if (end->success()) return lines;
  throw UsageError(fmt::format("{} {}: {}", command.front(), end->describe(), complaint));
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), gone), end;
       thread != end; thread.increment(gone)) {
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

pid_t parent_of(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line, '\0');
  std::istringstream rest(line.substr(line.rfind(')') + 1));
  char state = 'Z';
  pid_t parent = 0;
  return rest >> state >> parent && state != 'Z' ? parent : 0;
}

void raise_descriptor_limit() {
  rlimit limit{};
  checked(::getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  checked(::setrlimit(RLIMIT_NOFILE, &limit), "cannot raise the limit on open files");
}

}  // namespace polder
