// Which files a worker and the processes around it are still writing, as /proc shows.
#pragma once

#include <sys/types.h>

#include "files/changes/note.hpp"

namespace polder::changes {

// By absolute name. The worker's children count as others too, and so do its standard streams
// unless it has redirected them itself.
std::map<std::string, Holder> holders_of_files(pid_t worker, const std::set<int>& redirected,
                                               std::set<pid_t> others = {});

// The files that it has locked through a descriptor that can write, or has mapped only to read.
std::set<std::string> databases_of(pid_t process);

// Through a descriptor.
bool is_writing(pid_t process, const std::string& name);
bool has_child_writing(pid_t process, const std::string& name);

// On this host, and from before its opening empties the file. False if the file system cannot tell.
bool has_writer(const std::string& file);

}  // namespace polder::changes
