// All that an agent knows of the files of format 1. They are translated as they are read, and never
// changed. A save's content is the same in format 2.
#pragma once

#include <filesystem>

#include "protocol/messages/records.hpp"

namespace polder::format_1 {

// Folders had no mark, but what they hold tells as much.
bool is_polders(const std::filesystem::path& folder);

DiskRecord read_record(const std::filesystem::path& path);
SaveFile read_label(const std::filesystem::path& path);

// The file's old name in that folder of saves, if it is there under that name.
std::optional<std::filesystem::path> find(const std::filesystem::path& saves, const SaveFile& file);

}  // namespace polder::format_1
