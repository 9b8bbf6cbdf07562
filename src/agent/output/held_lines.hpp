// Lines that wait for their turn to be printed, in a launcher's folder or in the archive. A file
// has an unbroken stretch of one run's output. All calls block.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace polder {

struct HeldLines {
  std::string run;
  std::uint64_t place = 0;  // in that run's output
  std::filesystem::path path;

  auto operator<=>(const HeldLines&) const = default;
};

// In order.
std::vector<HeldLines> held_lines(const std::filesystem::path& folder);

// They outlast a power cut once this returns no error.
std::error_code hold_lines(const std::filesystem::path& folder, const std::string& run,
                           std::uint64_t place, std::string_view lines);

}  // namespace polder
