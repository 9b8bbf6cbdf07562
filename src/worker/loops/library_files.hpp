// A library keeps a part of an open file in memory that no save holds. So a job whose library holds
// a file from one superstep to the next fails, before any save. See
// journal/refusing-in-calm-runs.md.
#pragma once

#include <string>

namespace polder::worker {

bool is_unprotected(const std::string& name);

// These throw UsageError. The first costs next to nothing unless a file was opened for writing.
void refuse_new_library_files();
void refuse_library_files();

}  // namespace polder::worker
