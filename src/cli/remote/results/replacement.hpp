// Gives a name in the launcher's folder to a copy. Tools write there without a lock, so what the
// copy displaces is held, with a note of what it should be, and is dropped only if it still is that
// a while later. The note is on disk first, so whoever comes after a crash can do that.
#pragma once

#include <filesystem>
#include <vector>

#include "model/bytes.hpp"
#include "os/files/file_stamp.hpp"
#include "protocol/identity.hpp"

namespace polder::remote {

// What was found under a name.
struct FoundFile {
  std::filesystem::path path;
  std::optional<Digest> file;  // none if it is not a regular file
  FileStamp stamp;
  bool is_open = false;  // for writing. A network file system does not tell
  FileStamp unfollowed;  // of the link, if it is one
  POLDER_FIELDS(file, stamp, is_open, unfollowed)
};

// Reads it, unless it still has the stamp with which it had that digest.
FoundFile look_at(const std::filesystem::path& path, const FileStamp& known_stamp = {},
                  const Digest& known_digest = {});

// The name no longer had what was found. It has got that back.
struct Overtaken {};

// Its calls need the name's lock, and throw std::runtime_error.
struct Replacement {
  JobId job{};
  std::string name;  // within the collected folder
  FoundFile found;
  FoundFile copy;  // synced and closed, beside what was found
  bool can_fetch_copy = false;
  std::uint64_t number = 0;  // of its note. The files that it holds have this and the next ones
  POLDER_FIELDS(job, name, found, copy, can_fetch_copy, number)

  // Throws Overtaken, after which the copy is back in its place.
  void perform(const std::filesystem::path& folder);

  // Drops what is held and unchanged, and puts the rest beside the name. Returns those of them that
  // race with the copy, for as long as they lie there.
  std::vector<std::filesystem::path> settle(const std::filesystem::path& folder) const;
};

std::vector<Replacement> unsettled_replacements(const std::filesystem::path& folder);

// Gives the file a second name, made from `result`, so that its own is never empty.
std::filesystem::path keep_aside(const std::filesystem::path& file,
                                 const std::filesystem::path& result, std::string_view why);

}  // namespace polder::remote
