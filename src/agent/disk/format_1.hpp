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

// A record stays as it is until its job has a newer save, so that its release can still go on.
// Meanwhile later ones go to kInterimRecordFile, with this label. It ties them to that very record.
// None if `later` is to replace the record at that path.
std::optional<std::string> interim_label(const std::filesystem::path& path,
                                         const DiskRecord& later);

// The file that counts in place of that record, if there is one.
std::optional<std::filesystem::path> find_interim_record(const std::filesystem::path& path);

// The file's old name in that folder of saves, if it is there under that name.
std::optional<std::filesystem::path> find(const std::filesystem::path& saves, const SaveFile& file);

}  // namespace polder::format_1
