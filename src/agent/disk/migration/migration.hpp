// All that an agent knows of the folders of 0.1.0 (format 1), and of 0.2.0 and 0.3.0 (format 2).
// They are translated as they are read. The first run writes its own record over the old one, and a
// save's files stay as they are until the job has a newer save.
#pragma once

#include <filesystem>

#include "protocol/messages/records.hpp"

namespace polder::migration {

// Both throw as the readers of stored_form.hpp do, for a file of an earlier format.
DiskRecord read_record(const std::filesystem::path& path);
SaveFile read_label(const std::filesystem::path& path);

// The file's name of format 1 in that folder of saves, if it is there under that name.
std::optional<std::filesystem::path> find_save(const std::filesystem::path& saves,
                                               const SaveFile& file);

// Folders of format 1 had no mark, but what they hold tells as much.
bool is_polders(const std::filesystem::path& folder);

// Where 0.3.0 kept its record while that of format 1 stayed in place.
inline constexpr const char* kInterimRecordFile = "record.interim";

}  // namespace polder::migration
