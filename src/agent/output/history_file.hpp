// A job's events.jsonl, which many processes append to, and which stays within a bound.
//
// A file that passes the bound is replaced by one with three parts: a `cut` event, the older events
// without their saves, and the newest events whole.
#pragma once

#include <filesystem>
#include <istream>
#include <string_view>

namespace polder {

struct HistoryBounds {
  std::size_t file_bytes = std::size_t{40} << 20;
  std::size_t older_bytes = std::size_t{8} << 20;
  std::size_t newest_bytes = std::size_t{16} << 20;
};

// Never waits for another process. What a disk refuses is lost.
void append_to_history(const std::filesystem::path& path, std::string_view lines,
                       const HistoryBounds& bounds = {});

// Offsets count all that was ever appended. Moves a file that has just been opened to `offset`, or
// to the first line after it that is among the newest, and returns where that is.
std::uint64_t seek_in_history(std::istream& file, std::uint64_t offset);

// These look at a line without parsing it, as nearly all of a long history is saves.
bool tells_of_a_save(std::string_view line);
bool names_the_job_save(std::string_view line);

}  // namespace polder
