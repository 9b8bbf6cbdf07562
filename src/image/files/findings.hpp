// What a rank has brought about or made sure of, and not written itself: the files and folders of
// its commands, its links, a folder that it went to make, and a name that it went to remove.
#pragma once

#include "image/files/notebooks.hpp"

namespace polder::image {

struct Finding {
  std::string path;
  Outcome outcome;
  std::optional<std::string> bytes;  // of a small file, or where a link leads
  Digest beginning{};                // of a file
  POLDER_FIELDS(path, outcome, bytes, beginning)
};

enum class Absence : bool { kIsLeftOut, kCounts };

// Notes that this disk has them. A path with no notes in reach is left out, as nothing could tell
// its disk from another.
std::vector<Finding> find_at(const std::set<std::string>& real_paths, Absence absence,
                             Notebooks& books);

}  // namespace polder::image
