// Says which job a folder's tables are of, so that only that job takes its updates back from them.
// The mark is an empty folder: the result files stay the same for every run of a scenario.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "core/problem.hpp"

namespace flood {

// A job that has no save may begin again with any other scenario. So its mark tells of both.
std::uint64_t mark_for(std::uint64_t job, const Problem& problem);
bool is_mark_of_job(std::uint64_t mark, std::uint64_t job);

std::optional<std::uint64_t> mark_in(const std::filesystem::path& folder);

// In place of any other mark. It is on disk when this returns. Throws InputError.
void mark_folder(const std::filesystem::path& folder, std::optional<std::uint64_t> mark);

}  // namespace flood
