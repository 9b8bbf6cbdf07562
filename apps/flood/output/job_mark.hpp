// Says which job a folder's tables are of, so that only that job takes its updates back from them.
// The mark is an empty folder: the result files stay the same for every run of a scenario.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace flood {

std::optional<std::uint64_t> job_of(const std::filesystem::path& folder);

// In place of any other mark. It is on disk when this returns. Throws InputError.
void mark_folder(const std::filesystem::path& folder, std::optional<std::uint64_t> job);

}  // namespace flood
