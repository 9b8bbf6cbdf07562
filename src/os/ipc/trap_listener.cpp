#include "os/ipc/trap_listener.hpp"

#include <fmt/core.h>
#include <linux/openat2.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <optional>

#include "os/ipc/trapped_numbers.hpp"

namespace polder::input_socket {
namespace {

using Word = std::uint64_t;
using Words = std::array<Word, 6>;

constexpr auto kHere = static_cast<Word>(AT_FDCWD);
constexpr std::uint64_t kGoesAhead = SECCOMP_USER_NOTIF_FLAG_CONTINUE;

// In the form that takes a folder and a path first, or two such pairs.
struct SystemCall {
  long number = 0;
  Words words{};
};

// An argument that points to the caller's memory.
struct Buffer {
  std::size_t word = 0;
  std::size_t bytes = 0;
  bool is_result = false;
};

struct Meaning {
  Act act{};
  int flags = O_RDONLY;
  Buffer buffer{};
  bool has_target = false;  // its first path is then the source
};

// Returns how many bytes it has read, which stops at the end of a mapping.
std::size_t read_from(pid_t process, Word address, std::span<char> into) {
  const iovec own{into.data(), into.size()};
  const iovec theirs{reinterpret_cast<void*>(address), into.size()};  // NOLINT(*-to-ptr)
  return std::max<ssize_t>(::process_vm_readv(process, &own, 1, &theirs, 1, 0), 0);
}

SystemCall normal_form(const seccomp_notif& notice) {
  const auto [a, b, c, d, e, f] = notice.data.args;
  switch (notice.data.nr) {
    case SYS_openat2: {
      open_how how{};
      read_from(static_cast<pid_t>(notice.pid), c, {reinterpret_cast<char*>(&how), sizeof how});
      return {SYS_openat, {a, b, how.flags, how.mode}};
    }
    case SYS_renameat:
      return {SYS_renameat2, {a, b, c, d}};
    case SYS_faccessat:
      return {SYS_faccessat2, {a, b, c}};
    case SYS_symlinkat:
      return {SYS_symlinkat, {b, c, a}};
    case SYS_truncate:
      return {SYS_truncate, {kHere, a, b}};
#ifdef SYS_open
    case SYS_open:
      return {SYS_openat, {kHere, a, b, c}};
    case SYS_creat:
      return {SYS_openat, {kHere, a, O_WRONLY | O_CREAT | O_TRUNC, b}};
    case SYS_stat:
      return {SYS_newfstatat, {kHere, a, b}};
    case SYS_lstat:
      return {SYS_newfstatat, {kHere, a, b, AT_SYMLINK_NOFOLLOW}};
    case SYS_access:
      return {SYS_faccessat2, {kHere, a, b}};
    case SYS_unlink:
      return {SYS_unlinkat, {kHere, a}};
    case SYS_rmdir:
      return {SYS_unlinkat, {kHere, a, AT_REMOVEDIR}};
    case SYS_rename:
      return {SYS_renameat2, {kHere, a, kHere, b}};
    case SYS_link:
      return {SYS_linkat, {kHere, a, kHere, b}};
    case SYS_mkdir:
      return {SYS_mkdirat, {kHere, a, b}};
    case SYS_symlink:
      return {SYS_symlinkat, {kHere, b, a}};
    case SYS_chmod:
      return {SYS_fchmodat, {kHere, a, b}};
#endif
    default:
      return {notice.data.nr, {a, b, c, d, e, f}};
  }
}

// As the preloaded library would put it.
Meaning meaning_of(const SystemCall& call) {
  const Words& words = call.words;
  const auto look = [](Word how, Buffer buffer) {
    return (how & AT_SYMLINK_NOFOLLOW) != 0 ? Meaning{Act::kStatLink, kLooksAtName, buffer}
                                            : Meaning{Act::kStat, O_RDONLY, buffer};
  };
  switch (call.number) {
    case SYS_openat: {
      const auto flags = static_cast<int>(words[2]);
      const bool lists = (flags & (O_TMPFILE | O_PATH)) == O_DIRECTORY;
      return {lists ? Act::kList : act_of(flags), flags};
    }
    case SYS_newfstatat:
      return look(words[3], {2, sizeof(struct stat), true});
    case SYS_statx:
      return look(words[2], {4, sizeof(struct statx), true});
    case SYS_faccessat2:
      return look(words[3], {});
    case SYS_unlinkat:
      return {Act::kRemove, kRemoves};
    case SYS_renameat2:
      return {Act::kWrite, kLooksAtName, {}, true};
    case SYS_linkat:
      return {Act::kMake, kMakes, {}, true};
    case SYS_mkdirat:
      return {Act::kMake, kMakes};
    case SYS_symlinkat:
      return {Act::kMake, kMakes, {2, PATH_MAX}};
    case SYS_truncate:
      return {Act::kWrite, words[2] == 0 ? O_RDWR | O_TRUNC : O_RDWR};
    case SYS_utimensat:
      return {Act::kSetAttribute, kLooksAtName, {2, 2 * sizeof(timespec)}};
    default:
      return {Act::kSetAttribute, kLooksAtName};
  }
}

// Empty if the call names no file, or none that the agent would hear of. None if it cannot be read.
std::optional<std::string> path_in(pid_t process, Word folder, Word address) {
  Path given{};
  if (address == 0) return "";
  if (read_from(process, address, {given.data(), given.size() - 1}) == 0)
    return errno == EPERM ? std::nullopt : std::optional("");
  std::filesystem::path path = given.data();
  if (!path.empty() && path.is_relative()) {
    const auto number = static_cast<int>(folder);
    const std::string link = number == AT_FDCWD ? "cwd" : fmt::format("fd/{}", number);
    std::error_code closed;
    path = std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process, link), closed) / path;
  }
  const bool counts = path.is_absolute() && path.native().size() < PATH_MAX;
  return counts && !is_of_the_system(path.native()) ? path : "";
}

// The first line of the process's file that has the text.
std::string line_with(pid_t process, const char* file, std::string_view text) {
  std::ifstream lines(fmt::format("/proc/{}/{}", process, file));
  for (std::string line; std::getline(lines, line);) {
    if (line.find(text) != line.npos) return line;
  }
  return {};
}

class Trap : public std::enable_shared_from_this<Trap> {
 public:
  Trap(const asio::any_io_executor& loop, const Question& question, TrapHandlers handlers)
      : line_(loop, question.descriptor->release()),
        worker_(question.request.worker),
        handlers_(std::move(handlers)) {}

  void listen() {
    line_.async_wait(asio::posix::stream_descriptor::wait_read,
                     [self = shared_from_this()](std::error_code) { self->receive(); });
  }

 private:
  int control(unsigned long request, auto& argument) {
    return ::ioctl(line_.native_handle(), request, &argument);
  }

  void receive() {
    pollfd state{line_.native_handle(), POLLIN};
    ::poll(&state, 1, 0);
    if ((state.revents & POLLHUP) != 0) return;
    seccomp_notif notice{};
    if ((state.revents & POLLIN) != 0 && control(SECCOMP_IOCTL_NOTIF_RECV, notice) == 0)
      take_up(notice);
    listen();
  }

  void take_up(const seccomp_notif& notice) {
    const auto thread = static_cast<pid_t>(notice.pid);
    const SystemCall call = normal_form(notice);
    const Meaning meaning = meaning_of(call);
    const auto first = path_in(thread, call.words[0], call.words[1]);
    const auto path = meaning.has_target ? path_in(thread, call.words[2], call.words[3]) : first;
    if (!first || !path) handlers_.on_unreadable_call();
    // A descendant may have the library again, and has then asked already.
    if (!first || !path || first->empty() || path->empty() ||
        !line_with(thread, "maps", kLibraryName).empty())
      return end({.id = notice.id, .flags = kGoesAhead});
    const std::string group = line_with(thread, "status", "Tgid:");
    if (group.empty()) return end({.id = notice.id, .flags = kGoesAhead});

    Question question{.request = {.act = meaning.act, .worker = worker_, .flags = meaning.flags},
                      .process = std::stoi(group.substr(group.find(':') + 1))};
    path->copy(question.request.path.data(), PATH_MAX);
    if (meaning.has_target) first->copy(question.request.renamed.data(), PATH_MAX);
    question.reply = [=, self = shared_from_this()](std::string_view other) {
      if (other.empty()) return self->end({.id = notice.id, .flags = kGoesAhead});
      const long result =
          other == kDone ? 0 : self->make(notice, call, std::string(other), path.value());
      self->end({.id = notice.id, .val = std::max(result, 0L), .error = result < 0 ? -errno : 0});
    };
    handlers_.on_question(std::move(question));
  }

  // Returns as the call would.
  long make(seccomp_notif notice, const SystemCall& call, const std::string& path,
            const std::string& target) {
    if (control(SECCOMP_IOCTL_NOTIF_ID_VALID, notice.id) < 0) return -1;
    if (call.number == SYS_openat) return open(notice, path, call.words);
    if (call.number == SYS_truncate)
      return ::truncate(path.c_str(), static_cast<off_t>(call.words[2]));
    const auto thread = static_cast<pid_t>(notice.pid);
    const Meaning meaning = meaning_of(call);
    const Buffer& buffer = meaning.buffer;
    const Word address = buffer.bytes > 0 ? call.words.at(buffer.word) : 0;
    alignas(Word) Path bytes{};
    Words words = call.words;
    words[1] = reinterpret_cast<Word>(path.c_str());
    if (meaning.has_target) words[3] = reinterpret_cast<Word>(target.c_str());
    if (address != 0) {
      read_from(thread, address, {bytes.data(), buffer.bytes});
      words.at(buffer.word) = reinterpret_cast<Word>(bytes.data());
    }
    const long result = call.number == SYS_symlinkat ? ::symlink(bytes.data(), path.c_str())
                                                     : ::syscall(call.number, words[0], words[1],
                                                                 words[2], words[3], words[4]);
    if (result < 0 || !buffer.is_result) return result;
    const iovec own{bytes.data(), buffer.bytes};
    const iovec theirs{reinterpret_cast<void*>(address), buffer.bytes};  // NOLINT(*-to-ptr)
    return ::process_vm_writev(thread, &own, 1, &theirs, 1, 0) < 0 ? -1 : 0;
  }

  long open(const seccomp_notif& notice, const std::string& path, const Words& words) {
    const auto flags = static_cast<int>(words[2]);
    const Descriptor file(::open(path.c_str(), (flags & ~O_PATH) | O_CLOEXEC, words[3]));
    if (!file) return -1;
    seccomp_notif_addfd gift{.id = notice.id,
                             .srcfd = static_cast<std::uint32_t>(file.get()),
                             .newfd_flags = static_cast<std::uint32_t>(flags & O_CLOEXEC)};
    return control(SECCOMP_IOCTL_NOTIF_ADDFD, gift);
  }

  // That fails only if the caller has been killed or interrupted.
  void end(seccomp_notif_resp response) { control(SECCOMP_IOCTL_NOTIF_SEND, response); }

  asio::posix::stream_descriptor line_;
  std::uint32_t worker_;
  TrapHandlers handlers_;
};

}  // namespace

void listen_to_trap(const asio::any_io_executor& loop, const Question& question,
                    TrapHandlers handlers) {
  std::make_shared<Trap>(loop, question, std::move(handlers))->listen();
}

}  // namespace polder::input_socket
