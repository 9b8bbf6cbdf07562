// Which files are Polder's, in a folder that a user has named. Polder reserves a few names there,
// and writes or deletes no others. It takes a folder only if none of them is in use for something
// else, and then marks it as its own.
#pragma once

#include <filesystem>
#include <map>

#include "os/files/reserved_names.hpp"

namespace polder {

enum class FolderUse : std::uint8_t {
  kJob,      // a launcher's --dir, which has a folder for each machine
  kMachine,  // an agent's
  kArchive,
};

// Makes the folder if need be. Throws UsageError if a file that is not Polder's is in the way.
void claim_folder(const std::filesystem::path& folder, FolderUse use);

// Whether a launcher may give this folder to a machine: it is missing, or it is Polder's.
bool is_free_for_a_machine(const std::filesystem::path& folder);

// As a file system becomes after an error.
bool is_read_only(const std::filesystem::path& folder);

// Makes such a folder if need be. Its agent will say so if that has failed.
void mark_machine_folder(const std::filesystem::path& folder);

// Deletes what Polder keeps in it, and the folder too unless something else is there. One that
// holds saves is left alone, unless `with_saves`.
void remove_machine_folder(const std::filesystem::path& folder, bool with_saves);

// The folders m0, m1 and so on of a launcher, by number.
std::map<unsigned, std::filesystem::path> machine_directories(const std::filesystem::path& job);

}  // namespace polder
