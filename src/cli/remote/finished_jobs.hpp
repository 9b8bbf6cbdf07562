// A finished job's disk goes to the next job that needs one. Its record and its ledger are shelved,
// since only they can tell whether its command has anything left to do.
#pragma once

#include <filesystem>
#include <string>

namespace polder::remote {

// Copies them into the disk's claims, under the name of its owner.
void shelve_finished_job(const std::filesystem::path& disk);

// If the disk is blank, it takes one of that owner's from any disk beside it.
void unshelve_finished_job(const std::filesystem::path& disk, const std::string& owner);

}  // namespace polder::remote
