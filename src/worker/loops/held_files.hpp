#pragma once

namespace polder::worker {

// Whether the program has a file open in which it can write at a fixed place.
bool holds_file_to_write();

}  // namespace polder::worker
