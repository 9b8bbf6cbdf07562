// Whether what a job had read is still the same. If not, and the job has finished or has no save,
// the same command is another job, as when a feed has brought the next day's rain.
#pragma once

#include <filesystem>

#include "protocol/messages/records.hpp"

namespace polder::inputs {

// Says what has changed, or that it cannot tell. `directory` is where the record lay. It blocks.
std::optional<std::string> find_changed_input(const std::filesystem::path& directory,
                                              const DiskRecord& record,
                                              const std::vector<std::string>& program);

// Whether a version that was accepted after the save in `files` is gone again. It blocks.
bool is_acceptance_undone(const std::filesystem::path& directory, const DiskRecord& record,
                          const std::vector<SaveFile>& files);

}  // namespace polder::inputs
