// What a file held when its writer left the position at which it was heard. A position holds for
// sealed bytes and no others: see journal/results-by-position.md.
#pragma once

#include <set>

#include "model/bytes.hpp"
#include "os/files/folder_listing.hpp"

namespace polder::results {

struct Batch;
struct Site;

using Seals = std::set<Digest>;

// Gives each notice the seals of the files that it stands for, and leaves none without. Any change
// after the return breaks the file's seal. What it has not reached by the deadline gets a broken
// one. The site has no folder if none is collected yet.
void seal(Batch& batch, const Site& site, Time deadline = Time::max());

// `digest` is of all the file's bytes, as they were read after `stamp` was taken.
Digest seal_of(const FileStamp& stamp, const Digest& digest);
bool is_sealed_by(const std::filesystem::path& path, const FileStamp& stamp, const Digest& digest,
                  const Seals& seals);

}  // namespace polder::results
