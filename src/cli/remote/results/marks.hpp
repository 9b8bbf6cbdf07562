// Empty files by which a host can tell that a folder of its own is the launcher's too.
#pragma once

#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// The launcher's own, for one launch from `--dir`. Throws UsageError if it cannot be made.
std::string mark_folder(const std::filesystem::path& folder, const std::filesystem::path& job);

// A stand-in's, in any folder. It begins like the launcher's.
std::string receiver_mark(const Order& order);

// Of the file that the stand-in is writing, in the folder where that belongs.
std::string draft_name(const std::string& mark);

// Where `name` in `folder` leads, relative to the folder if that is within it. Empty for nowhere.
std::string destination_of(const std::filesystem::path& folder, const std::filesystem::path& name);

// For a launcher that takes up the run of another.
void write_marker(const std::filesystem::path& marker, const std::filesystem::path& job);

}  // namespace polder::remote
