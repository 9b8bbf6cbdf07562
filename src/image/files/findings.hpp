// What a rank has brought about or made sure of, and not written itself: the files and folders of
// its commands, its links, and a folder that was there when it went to make it.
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

// Notes that this disk has them. A path with no notes in reach is left out, as nothing could tell
// its disk from another.
std::vector<Finding> find_at(const std::set<std::string>& real_paths, Notebooks& books);

}  // namespace polder::image
