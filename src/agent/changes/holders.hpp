// Which files a worker and the processes around it are still writing, as /proc shows.
#pragma once

#include <sys/types.h>

#include "agent/changes/note.hpp"

namespace polder::changes {

// By absolute name. The worker's children count as others too.
std::map<std::string, Holder> holders_of_files(pid_t worker, std::set<pid_t> others = {});

// Through a descriptor.
bool is_writing(pid_t process, const std::string& name);
bool has_child_writing(pid_t process, const std::string& name);

// On this host, and from before its opening empties the file. False if the file system cannot tell.
bool has_writer(const std::string& file);

}  // namespace polder::changes
