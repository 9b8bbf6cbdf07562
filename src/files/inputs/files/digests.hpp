// The digest of a file as it is now. All calls block.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "os/files/file_stamp.hpp"

namespace polder::inputs {

inline std::int64_t nanoseconds_of(FileTime time) { return time.time_since_epoch().count(); }
inline bool is_as_stamped(const std::optional<FileStamp>& now, const FileStamp& then) {
  return now && now->is_untouched_since(then);
}
// Of one file, which had that name at first.
bool may_have_been_written(const std::filesystem::path& name, const FileStamp& then,
                           const FileStamp& now);
std::int64_t now_ns();

std::uint64_t digest_of_text(std::string_view text);

// Of that many bytes from that offset, or as many as there are. None if they cannot be read.
std::optional<std::uint64_t> read_digest(const std::filesystem::path& path, std::uint64_t offset,
                                         std::uint64_t bytes);

// Calls `digest` again if the stamp changes meanwhile. None if it is no file.
std::optional<std::uint64_t> digest_of_one_version(
    const std::filesystem::path& path,
    const std::function<std::optional<std::uint64_t>(const FileStamp&)>& digest);

}  // namespace polder::inputs
