#include "files/inputs/files/listings.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "files/inputs/files/folder_digests.hpp"
#include "os/net/address.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// The clock of whoever wrote a file may be ahead of the one that first saw it.
constexpr std::int64_t kClockSkewNs = 1'000'000'000;

// It follows links, except those that lead back to a folder `above`.
void add_files(const fs::path& path, std::vector<FileStamp>& above, Files& files) {
  if (is_kept_by_polder(path.native())) return;
  const std::optional<FileStamp> stamp = stamp_of(path);
  if (stamp && stamp->is_file()) files.emplace_back(path, *stamp);
  if (!stamp || !stamp->is_folder() || std::ranges::any_of(above, [&](const FileStamp& one) {
        return one.is_same_file_here(*stamp);
      })) {
    return;
  }
  above.push_back(*stamp);
  std::error_code gone;
  for (fs::directory_iterator at(path, gone), end; at != end; at.increment(gone)) {
    add_files(at->path(), above, files);
  }
  above.pop_back();
}

std::string prefix_of(const std::string& input) { return "a listing of " + input + '\n'; }

// It has left out files, which may yet be put back.
bool is_late(const Record& listing) { return listing.first.detail != 0; }

}  // namespace

std::uint64_t this_host() {
  static const std::uint64_t host = digest_of_text(host_name());
  return host;
}

Files files_of(const std::string& input) {
  Files files;
  std::vector<FileStamp> above;
  add_files(input, above, files);
  return files;
}

const Parts& shared_blocks(const Ledger& ledger, const std::string& input) {
  static const Parts none;
  const auto found = ledger.find(kContentOf + input);
  return found == ledger.end() ? none : found->second.parts;
}

Listings::Listings(const Ledger& ledger, const std::string& input, Contents& contents)
    : input_(input),
      record_(ledger.at(input)),
      contents_(contents),
      shared_(shared_blocks(ledger, input)) {
  const std::string prefix = prefix_of(input);
  for (auto at = ledger.lower_bound(prefix); at != ledger.end() && at->first.starts_with(prefix);
       ++at) {
    if (at->second.parts.size() == at->second.size) listings_.push_back(&at->second);
  }
}

std::uint64_t Listings::key_of(const std::string& file) const {
  return digest_of_text(fs::path(file).lexically_relative(input_).native());
}

std::optional<std::uint64_t> Listings::mark_of(const std::string& file) const {
  return contents_.blocks().digest_of(file, shared_);
}

bool Listings::is_older_than_job(const FileStamp& stamp) const {
  return std::min(nanoseconds_of(stamp.modified), nanoseconds_of(stamp.changed)) <=
         record_.first.time_ns + kClockSkewNs;
}

Ledger Listings::take(bool long_ago) const {
  Record listing{.kind = Record::Kind::kListing,
                 .first = {.time_ns = now_ns(), .detail = long_ago}};
  std::uint64_t sum = 0;
  for (const auto& [file, stamp] : files_of(input_)) {
    const std::optional<std::uint64_t> mark = mark_of(file);
    if (!mark || (long_ago && !is_older_than_job(stamp))) continue;
    listing.parts.add(key_of(file), *mark);
    sum += digest_of_text(fmt::format("{} {}", key_of(file), *mark));
  }
  listing.size = listing.parts.size();
  return {{fmt::format("{}{:016x}", prefix_of(input_), sum), std::move(listing)}};
}

bool Listings::include(const std::string& file) const {
  return std::ranges::any_of(
      listings_, [&](const Record* one) { return one->parts.find(key_of(file)).has_value(); });
}

bool Listings::hold(const std::string& file) const {
  const auto holds = [&](const Record* listing) {
    const std::optional<std::uint64_t> then = listing->parts.find(key_of(file));
    const std::optional<FileStamp> stamp =
        !then && is_late(*listing) ? stamp_of(file) : std::nullopt;
    return stamp ? is_older_than_job(*stamp) : then == mark_of(file);
  };
  return std::ranges::any_of(listings_, holds);
}

bool Listings::hold_all() const {
  const Files files = files_of(input_);
  return std::ranges::any_of(listings_,
                             [&](auto* one) {
                               return one->size == files.size() ||
                                      (is_late(*one) && one->size < files.size());
                             }) &&
         std::ranges::all_of(files, [&](const auto& file) { return hold(file.first); });
}

}  // namespace polder::inputs
