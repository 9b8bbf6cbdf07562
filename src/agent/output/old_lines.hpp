// The unprinted lines that releases before 0.4.0 have left. They have no places.
#pragma once

#include <filesystem>
#include <string>

namespace polder {

// Gives a disk's kept lines a place before all others of the job that its record names.
void number_lines_of_earlier_release(const std::filesystem::path& disk);

// Release 0.1.0 kept no receipts, so nothing tells which of a disk's lines were printed. They go to
// its `unread-output`. Returns what to tell the user.
std::string set_first_releases_lines_aside(const std::filesystem::path& disk);

// Appends the lines that are held in a launcher's folder or an archive to `refuge`. False if there
// were none.
bool set_old_held_lines_aside(const std::filesystem::path& folder,
                              const std::filesystem::path& refuge);

}  // namespace polder
