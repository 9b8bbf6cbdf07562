#include "agent/inputs/listings.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "agent/inputs/names.hpp"
#include "os/net/address.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// Every machine may read this much of a large folder when it is declared.
constexpr std::uint64_t kMostBytesToRead = 64 << 20;
constexpr std::size_t kMostFilesToRead = 4096;

// The clock of whoever wrote a file may be ahead of the one that first saw it.
constexpr std::int64_t kClockSkewNs = 1'000'000'000;

using Files = std::vector<std::pair<std::string, Stamp>>;

// It follows links, except those that lead back to a folder `above`.
void add_files(const fs::path& path, std::vector<Stamp>& above, Files& files) {
  const std::optional<Stamp> stamp = stamp_of(path);
  if (stamp && stamp->is_file) files.emplace_back(path, *stamp);
  if (!stamp || !stamp->is_folder ||
      std::ranges::any_of(above, [&](const Stamp& one) { return one.is_same_file(*stamp); })) {
    return;
  }
  above.push_back(*stamp);
  std::error_code gone;
  for (fs::directory_iterator at(path, gone), end; at != end; at.increment(gone)) {
    add_files(at->path(), above, files);
  }
  above.pop_back();
}

Files files_of(const std::string& input) {
  Files files;
  std::vector<Stamp> above;
  add_files(input, above, files);
  return files;
}

std::string prefix_of(const std::string& input) { return "a listing of " + input + '\n'; }

bool is_by_content(const Record& listing) { return listing.digest != 0; }

}  // namespace

std::uint64_t this_host() {
  static const std::uint64_t host = digest_of_text(host_name());
  return host;
}

Listings::Listings(const Ledger& ledger, const std::string& input, Contents& contents)
    : input_(input), record_(ledger.at(input)), contents_(contents), target_(target_of(input)) {
  const std::string prefix = prefix_of(input);
  for (auto at = ledger.lower_bound(prefix); at != ledger.end() && at->first.starts_with(prefix);
       ++at) {
    if (at->second.parts.size() == at->second.size) listings_.push_back(&at->second);
  }
}

std::uint64_t Listings::key_of(const std::string& file) const {
  return digest_of_text(fs::path(file).lexically_relative(input_).native());
}

std::optional<std::uint64_t> Listings::mark_of(const std::string& file, bool by_content) const {
  if (by_content) return contents_.digest_of(file);
  const std::optional<Stamp> stamp = fresh_stamp_of(file);
  if (!stamp || !stamp->is_file) return std::nullopt;
  return digest_of_text(fmt::format("{} {} {}", stamp->size, stamp->modified_ns, target_));
}

Ledger Listings::take(bool long_ago) const {
  const Files files = files_of(input_);
  std::uint64_t bytes = 0;
  for (const auto& [file, stamp] : files) bytes += stamp.size;
  const bool by_content =
      record_.is_folder() && bytes <= kMostBytesToRead && files.size() <= kMostFilesToRead;
  Record listing{.kind = Record::Kind::kListing,
                 .digest = by_content,
                 .first = {.time_ns = now_ns(), .host = this_host(), .path = target_}};
  std::uint64_t sum = 0;
  for (const auto& [file, stamp] : files) {
    const std::optional<std::uint64_t> mark = mark_of(file, by_content);
    const std::int64_t written_ns = std::min(stamp.modified_ns, stamp.changed_ns);
    if (!mark || (long_ago && written_ns > record_.first.time_ns + kClockSkewNs)) continue;
    listing.parts.add(key_of(file), *mark);
    sum += digest_of_text(fmt::format("{} {}", key_of(file), *mark));
  }
  listing.size = listing.parts.size();
  return {{fmt::format("{}{:016x}", prefix_of(input_), sum), std::move(listing)}};
}

// A host that has listed nothing may have a copy with other time stamps. That has to lie in the
// same place, and must have been there before the job first looked.
bool Listings::is_own_copy(const std::string& file) const {
  const auto is_old = [&](const std::string& path) {
    const std::optional<Stamp> stamp = stamp_of(path);
    return stamp && stamp->changed_ns <= record_.first.time_ns;
  };
  const auto fits = [&](const Record* listing) {
    return listing->first.host != this_host() && !is_by_content(*listing) &&
           listing->first.path == target_ && listing->parts.find(key_of(file));
  };
  return exist() && std::ranges::all_of(listings_, fits) && is_old(input_) && is_old(file);
}

bool Listings::hold(const std::string& file) const {
  const auto holds = [&](const Record* listing) {
    return listing->parts.find(key_of(file)) == mark_of(file, is_by_content(*listing));
  };
  return std::ranges::any_of(listings_, holds) || is_own_copy(file);
}

bool Listings::hold_all() const {
  const Files files = files_of(input_);
  return std::ranges::any_of(listings_, [&](auto* one) { return one->size == files.size(); }) &&
         std::ranges::all_of(files, [&](const auto& file) { return hold(file.first); });
}

}  // namespace polder::inputs
