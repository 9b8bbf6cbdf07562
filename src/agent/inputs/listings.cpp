#include "agent/inputs/listings.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "agent/inputs/folder_digests.hpp"
#include "agent/inputs/names.hpp"
#include "os/net/address.hpp"

namespace polder::inputs {
namespace {

namespace fs = std::filesystem;

// Every machine may read this much of an input when it is declared.
constexpr std::uint64_t kMostBytesToRead = 64 << 20;
constexpr std::size_t kMostFilesToRead = 4096;

// The clock of whoever wrote a file may be ahead of the one that first saw it.
constexpr std::int64_t kClockSkewNs = 1'000'000'000;

constexpr std::uint64_t kSampleBits = ~std::uint64_t{} << 40;

using Files = std::vector<std::pair<std::string, Stamp>>;

// It follows links, except those that lead back to a folder `above`.
void add_files(const fs::path& path, std::vector<Stamp>& above, Files& files) {
  if (is_kept_by_polder(path.native())) return;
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

// In place of a time stamp, for one that has left out files. Those may yet be put back.
constexpr std::int64_t kLate = 1;
bool is_late(const Record& listing) { return listing.first.modified_ns == kLate; }

bool is_by_content(const Record& listing) { return listing.digest != 0; }

// Its size and a few of its bytes, as the upper part of a mark.
std::uint64_t sample_of(const std::string& file, std::uint64_t size) {
  std::string sample = std::to_string(size);
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  for (const std::uint64_t at : {size / 3, size - size / 3}) {
    std::array<char, 4096> block{};
    const ssize_t length = ::pread(opened.get(), &block, block.size(), static_cast<off_t>(at));
    sample.append(block.data(), std::max<ssize_t>(length, 0));
  }
  return digest_of_text(sample) & kSampleBits;
}

// Whether no link on the way to it has been made since.
bool has_old_links(const fs::path& path, std::int64_t time_ns) {
  fs::path so_far;
  return std::ranges::all_of(path, [&](const fs::path& part) {
    const fs::path folder = std::exchange(so_far, so_far / part);
    const std::optional<Stamp> link = stamp_of_link(so_far);
    return !link || (link->changed_ns <= time_ns &&
                     has_old_links(folder / fs::read_symlink(so_far), time_ns));
  });
}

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
  const std::string facts = fmt::format("{} {} {}", stamp->size, stamp->modified_ns, target_);
  return sample_of(file, stamp->size) | (digest_of_text(facts) & ~kSampleBits);
}

bool Listings::is_older_than_job(const Stamp& stamp) const {
  return std::min(stamp.modified_ns, stamp.changed_ns) <= record_.first.time_ns + kClockSkewNs;
}

Ledger Listings::take(bool long_ago) const {
  const Files files = files_of(input_);
  std::uint64_t bytes = 0;
  for (const auto& [file, stamp] : files) bytes += stamp.size;
  const bool by_content = bytes <= kMostBytesToRead && files.size() <= kMostFilesToRead;
  Record listing{
      .kind = Record::Kind::kListing,
      .digest = by_content,
      .first = {.time_ns = now_ns(), .modified_ns = long_ago ? kLate : 0, .host = this_host()}};
  std::uint64_t sum = 0;
  for (const auto& [file, stamp] : files) {
    const std::optional<std::uint64_t> mark = mark_of(file, by_content);
    if (!mark || (long_ago && !is_older_than_job(stamp))) continue;
    listing.parts.add(key_of(file), *mark);
    sum += digest_of_text(fmt::format("{} {}", key_of(file), *mark));
  }
  listing.size = listing.parts.size();
  return {{fmt::format("{}{:016x}", prefix_of(input_), sum), std::move(listing)}};
}

// A host that has listed nothing may have a copy with other time stamps, or in another place. That
// must have been there before the job first looked.
bool Listings::is_own_copy(const std::string& file) const {
  const std::int64_t time_ns = record_.first.time_ns;
  const auto is_old = [&](const std::string& path) {
    const std::optional<Stamp> stamp = stamp_of(path);
    return stamp && stamp->changed_ns <= time_ns;
  };
  const auto fits = [&](const Record* listing) {
    if (listing->first.host == this_host() || is_by_content(*listing)) return false;
    const std::optional<std::uint64_t> then = listing->parts.find(key_of(file));
    const std::optional<std::uint64_t> now = mark_of(file, false);
    return then && now && (*then & kSampleBits) == (*now & kSampleBits);
  };
  return exist() && std::ranges::all_of(listings_, fits) && is_old(input_) && is_old(file) &&
         has_old_links(file, time_ns);
}

bool Listings::hold(const std::string& file) const {
  const auto holds = [&](const Record* listing) {
    const std::optional<std::uint64_t> then = listing->parts.find(key_of(file));
    const std::optional<Stamp> stamp = !then && is_late(*listing) ? stamp_of(file) : std::nullopt;
    return stamp ? is_older_than_job(*stamp) : then == mark_of(file, is_by_content(*listing));
  };
  return std::ranges::any_of(listings_, holds) || is_own_copy(file);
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
