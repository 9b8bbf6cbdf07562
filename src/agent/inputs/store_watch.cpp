#include "agent/inputs/store_watch.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <utility>

namespace polder::inputs {
namespace {

// A lease is refused while anybody has the file open for writing. One who opens it during the
// lease sends a signal, so that must be a harmless one.
bool has_writer(const std::string& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (::fcntl(opened.get(), F_SETSIG, SIGURG) < 0) return false;
  if (::fcntl(opened.get(), F_SETLEASE, F_RDLCK) < 0) return errno == EAGAIN;
  ::fcntl(opened.get(), F_SETLEASE, F_UNLCK);
  return false;
}

}  // namespace

bool StoreWatch::is_needed_for(const std::string& file) {
  struct statfs system {};
  return ::statfs(file.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

std::set<std::string> StoreWatch::suspects_among(const std::set<std::string>& files) {
  if (files.empty() && watches_.empty()) return {};
  if (events_.get() < 0) events_ = Descriptor(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  std::map<std::string, int> watch_of;
  std::set<int> watches;
  std::set<int> quiet;
  for (const std::string& file : files) {
    const int watch = ::inotify_add_watch(events_.get(), file.c_str(), IN_CLOSE_WRITE);
    watch_of[file] = watch;
    if (watch >= 0) watches.insert(watch);
    if (watch >= 0 && !has_writer(file)) quiet.insert(watch);
  }
  // After the leases, so that no writer closes unseen in between.
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    if ((event.mask & IN_Q_OVERFLOW) != 0) quiet_.clear();
    quiet_.erase(event.wd);
  }
  std::set<std::string> suspects;
  for (const auto& [file, watch] : watch_of) {
    if (!quiet_.contains(watch) || !quiet.contains(watch)) suspects.insert(file);
  }
  for (const int watch : std::exchange(watches_, watches)) {
    if (!watches.contains(watch)) ::inotify_rm_watch(events_.get(), watch);
  }
  quiet_ = std::move(quiet);
  return suspects;
}

}  // namespace polder::inputs
