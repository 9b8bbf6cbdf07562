// What a file held when its writer left the position at which it was heard. A notice explains those
// bytes and no others: see journal/results-by-position.md.
#pragma once

#include <set>

#include "model/bytes.hpp"
#include "os/files/folder_listing.hpp"

namespace polder::results {

using Seals = std::set<Digest>;

// Of the file, or of all files in the folder, that the path leads to. Never empty.
Seals seal(const std::filesystem::path& path);

bool is_sealed_by(const ListedFile& file, const Seals& seals);

}  // namespace polder::results
