// Reads of named files. A replay gets the same bytes, or the job fails and names the file.
#pragma once

#include "image/files/file_system.hpp"
#include "image/files/open_file.hpp"

namespace polder::image {

long read_named(FileSystem& disk, ObservedLog& log, OpenFile& file, std::uint64_t offset,
                std::span<char> room);

// The entries of a folder, in order of name, as getdents64 gives them.
std::string list_folder(FileSystem& disk, const std::string& path);

// For a save: lets a new process tell whether it opens the same file.
void note_beginning(OpenFile& file);

// A number that stands for an inode, and is the same on every host.
std::uint64_t number_of_path(const std::string& path);

}  // namespace polder::image
