// The agent's copy of an input bears its original's device and inode number, since `cp` and others
// make sure that the file which they have opened is the one that they looked at.
#pragma once

#include <sys/stat.h>

namespace polder::preload {

struct Identity {
  dev_t device = 0;
  ino_t inode = 0;  // 0 for the file's own
};

Identity identity_of(int folder, const char* path);  // leaves errno alone

void note_open_copy(int descriptor, Identity original);
Identity original_of(int descriptor);

// They return `result`, which is that of the call that has filled in the status.
int with_identity(int result, struct stat* status, Identity identity);
int with_identity(int result, struct statx* status, Identity identity);

}  // namespace polder::preload
