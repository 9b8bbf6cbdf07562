// Gives a name in the launcher's folder to a copy. Tools write there without a lock, so what the
// copy has displaced is examined afterwards, when it can no longer be reached by that name.
#pragma once

#include <filesystem>
#include <vector>

#include "model/bytes.hpp"
#include "os/files/file_stamp.hpp"

namespace polder::remote {

// What was found under a name.
struct FoundFile {
  std::filesystem::path path;
  std::optional<Digest> file;  // none if it is not a regular file
  FileStamp stamp;
  bool is_open = false;  // for writing. A network file system does not tell
};

// Reads it, unless it still has the stamp with which it had that digest.
FoundFile look_at(const std::filesystem::path& path, const FileStamp& known_stamp = {},
                  const Digest& known_digest = {});

// The name no longer had what was found. It has got that back.
struct Overtaken {
  // What was written to the name while the copy had it. These lie beside it, as .polder-raced-*.
  std::vector<FoundFile> strays;
};

// `copy` is synced and closed, and lies beside what was found. Throws Overtaken, after which `copy`
// is back unless somebody has written to it, or std::system_error.
void replace(const FoundFile& found, const std::filesystem::path& copy);

// Gives the file a second name, made from `result`, so that its own is never empty.
std::filesystem::path keep_aside(const std::filesystem::path& file,
                                 const std::filesystem::path& result, std::string_view why);

}  // namespace polder::remote
