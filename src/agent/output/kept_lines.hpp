// Behind a relay, an agent prints to the file `output`. With no launcher in reach it counts those
// lines as printed, so that the job goes on, and its disk keeps them for whoever prints next.
// All calls block, and throw std::system_error.
#pragma once

#include "agent/output/held_lines.hpp"

namespace polder {

inline constexpr const char* kOutputFile = "output";
inline constexpr const char* kOriginsFile = "output-offsets";

// From `offset` in that file on, its lines are those from `place`.
struct LineOrigin {
  std::uint64_t offset = 0;
  LinePlace place;
  bool is_kept = false;  // by an earlier agent
  POLDER_FIELDS(offset, place, is_kept)
};

std::vector<LineOrigin> read_origins(const std::filesystem::path& disk);
void write_origins(const std::filesystem::path& disk, const std::vector<LineOrigin>& origins);

// How many of the file's bytes from that offset on have been freed, as by release_front.
std::uint64_t released_bytes(const std::filesystem::path& path, std::uint64_t offset);

// Of a disk whose agent has ended.
bool has_kept_lines(const std::filesystem::path& disk);

// How many bytes from that place on a launcher has got from this disk's last agent, without a gap.
std::uint64_t delivered_bytes(const std::filesystem::path& disk, LinePlace from);

// Those in `output`, the last first.
std::vector<std::pair<LinePlace, std::string>> read_kept_lines(const std::filesystem::path& disk);

// Moves them from `output` to held files in that folder, which may be the disk.
void hold_kept_lines(const std::filesystem::path& disk, const std::filesystem::path& folder);

}  // namespace polder
