// Lines that wait to be printed: in a launcher's folder, on a machine's disk or in the archive. A
// file has an unbroken stretch of one run's output. All calls block.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/ids.hpp"
#include "protocol/identity.hpp"

namespace polder {

// Where a byte stands in a job's output. The root gives it, so it is the same for every launcher.
struct LinePlace {
  JobId job{};
  std::uint64_t run = 0;
  std::uint64_t byte = 0;  // of that run's output

  LinePlace operator+(std::uint64_t bytes) const { return {job, run, byte + bytes}; }
  auto operator<=>(const LinePlace&) const = default;
  POLDER_FIELDS(job, run, byte)
};

inline constexpr std::string_view kHeldPrefix = ".polder-held-";

// An empty file only shows that the run's output goes so far.
struct HeldLines {
  LinePlace place;
  std::filesystem::path path;

  auto operator<=>(const HeldLines&) const = default;
};

// In order. An empty path has none.
std::vector<HeldLines> held_lines(const std::filesystem::path& folder);

// They outlast a power cut once this returns no error.
std::error_code hold_lines(const std::filesystem::path& folder, LinePlace place,
                           std::string_view lines);

}  // namespace polder
