#include "cli/launch/detach.hpp"

#include <fcntl.h>
#include <spawn.h>

namespace polder {

pid_t detach(const std::vector<std::string>& command, Streams streams, std::optional<pid_t> group) {
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  if (streams.input) {
    ::posix_spawn_file_actions_adddup2(&files, *streams.input, STDIN_FILENO);
  } else {
    ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  ::posix_spawn_file_actions_adddup2(&files, streams.output, STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&files, streams.error, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, group ? POSIX_SPAWN_SETPGROUP : POSIX_SPAWN_SETSID);
  ::posix_spawnattr_setpgroup(&attributes, group.value_or(0));

  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, words.front(), &files, &attributes, words.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "starting " + command[0]);
  return pid;
}

}  // namespace polder
