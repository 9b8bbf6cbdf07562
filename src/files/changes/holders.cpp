#include "files/changes/holders.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "os/files/file_stamp.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

// The process may end at any time.
std::vector<fs::path> entries_of(pid_t process, const char* folder) {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator at(fmt::format("/proc/{}/{}", process, folder), gone), end; at != end;
       at.increment(gone)) {
    entries.push_back(*at);
  }
  return entries;
}

// A descriptor's link has the mode that it was opened with.
std::map<int, std::string> written_by(pid_t process) {
  std::map<int, std::string> names;
  std::error_code closed;
  for (const fs::path& link : entries_of(process, "fd")) {
    if (const auto stamp = stamp_of_link(link); stamp && (stamp->mode & S_IWUSR) != 0)
      names[std::stoi(link.filename())] = fs::read_symlink(link, closed);
  }
  return names;
}

std::set<pid_t> children_of(pid_t process) {
  std::set<pid_t> found;
  for (const fs::path& thread : entries_of(process, "task")) {
    std::ifstream children(thread / "children");
    for (pid_t child = 0; children >> child;) found.insert(child);
  }
  return found;
}

std::set<std::string> mapped_by(pid_t process, const char* access) {
  std::set<std::string> names;
  std::ifstream mappings(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(mappings, line);) {
    const std::size_t path = line.find('/');
    if (path != line.npos && line.find(access) < path) names.insert(line.substr(path));
  }
  return names;
}

}  // namespace

std::set<std::string> databases_of(pid_t process) {
  std::set<std::string> names = mapped_by(process, " r--s ");
  for (const auto& [descriptor, name] : written_by(process)) {
    std::ifstream details(fmt::format("/proc/{}/fdinfo/{}", process, descriptor));
    for (std::string line; std::getline(details, line);) {
      if (line.starts_with("lock:")) names.insert(name);
    }
  }
  return names;
}

std::map<std::string, Holder> holders_of_files(pid_t worker, const std::set<int>& redirected,
                                               std::set<pid_t> others) {
  std::map<std::string, Holder> holders;
  for (const std::string& name : mapped_by(worker, " rw-s ")) holders[name] = Holder::kWorker;
  for (const auto& [descriptor, name] : written_by(worker)) {
    holders[name] =
        std::max(holders[name], descriptor > STDERR_FILENO || redirected.contains(descriptor)
                                    ? Holder::kWorker
                                    : Holder::kOther);
  }
  others.merge(children_of(worker));
  others.erase(worker);
  for (const pid_t other : others) {
    for (const auto& [descriptor, name] : written_by(other)) {
      // A child inherits the worker's descriptors, whether it uses them or not.
      if (descriptor <= STDERR_FILENO || !holders.contains(name)) holders[name] = Holder::kOther;
    }
  }
  return holders;
}

bool is_writing(pid_t process, const std::string& name) {
  return std::ranges::any_of(written_by(process),
                             [&](const auto& one) { return one.second == name; });
}

bool has_child_writing(pid_t process, const std::string& name) {
  return std::ranges::any_of(children_of(process),
                             [&](pid_t child) { return is_writing(child, name); });
}

// The kernel refuses a lease on such a file, and NFS on most. The default signal for a lease's end
// would be fatal.
bool has_writer(const std::string& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct statfs system {};
  return opened && ::fstatfs(opened.get(), &system) == 0 && system.f_type != NFS_SUPER_MAGIC &&
         ::fcntl(opened.get(), F_SETSIG, SIGURG) == 0 &&
         ::fcntl(opened.get(), F_SETLEASE, F_RDLCK) < 0 && errno == EAGAIN;
}

}  // namespace polder::changes
