#include "os/files/folder_listing.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>
#include <utility>

namespace polder {
namespace {

namespace fs = std::filesystem;

class Walk {
 public:
  Walk(fs::path top, const ListingRules& rules) : top_(std::move(top)), rules_(rules) {}

  // `entry` has what its folder passes down.
  void visit(ListedFile entry);

  Listing listing;

 private:
  void enter(const ListedFile& folder);
  bool leads_astray(const fs::path& link) const;
  void note_failure(const std::string& name, std::error_code error);

  fs::path top_;
  const ListingRules& rules_;
  std::vector<fs::path> way_;
};

void Walk::note_failure(const std::string& name, std::error_code error) {
  const bool is_absent = error == std::errc::no_such_file_or_directory ||
                         error == std::errc::not_a_directory ||
                         error == std::errc::too_many_symbolic_link_levels;
  if (is_absent) return;
  listing.unreadable[name] =
      fmt::format("cannot read {}: {}", (top_ / name).string(), error.message());
}

bool Walk::leads_astray(const fs::path& link) const {
  const auto leads_to = [&](const fs::path& other) { return lies_within(other, link); };
  return (!rules_.avoided.empty() && leads_to(rules_.avoided)) ||
         std::ranges::any_of(way_, leads_to);
}

void Walk::visit(ListedFile entry) {
  const fs::path path = entry.name.empty() ? top_ : top_ / entry.name;
  std::optional<FileStamp> stamp = stamp_of_link(path);
  const bool is_link = stamp && S_ISLNK(stamp->mode);
  if (is_link) {
    std::error_code nowhere;
    if (!entry.name.empty())
      entry.links.push_back(std::exchange(entry.real, fs::canonical(path, nowhere)));
    stamp = stamp_of(path);
  }
  if (!stamp) return note_failure(entry.name, {errno, std::generic_category()});
  entry.stamp = *stamp;
  if (S_ISREG(stamp->mode)) {
    entry.rights &= stamp->mode;
    listing.files.push_back(std::move(entry));
  } else if (S_ISDIR(stamp->mode) && !(is_link && leads_astray(path))) {
    entry.is_outside |= is_link && !lies_within(path, top_);
    way_.push_back(path);
    enter(entry);
    way_.pop_back();
  }
}

void Walk::enter(const ListedFile& folder) {
  std::vector<std::string> names;
  std::set<std::string> skipped;
  std::error_code error;
  for (fs::directory_iterator entry(way_.back(), error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const auto begins_with = [&](const std::string& prefix) { return name.starts_with(prefix); };
    if (!rules_.mark_prefix.empty() && begins_with(rules_.mark_prefix)) return;
    if (!rules_.skip_prefix.empty() && begins_with(rules_.skip_prefix))
      skipped.insert(name.substr(rules_.skip_prefix.size()));
    if (std::ranges::none_of(rules_.hidden_prefixes, begins_with)) names.push_back(name);
  }
  if (error) note_failure(folder.name, error);
  for (const std::string& name : names) {
    if (skipped.contains(name)) continue;
    visit({.name = folder.name.empty() ? name : folder.name + '/' + name,
           .rights = folder.rights & admitted_by(folder.stamp.mode),
           .real = folder.real + '/' + name,
           .links = folder.links,
           .is_outside = folder.is_outside});
  }
}

}  // namespace

std::uint32_t admitted_by(std::uint32_t folder_mode) {
  return S_IRWXU | (folder_mode & S_IXGRP ? S_IRWXG : 0) | (folder_mode & S_IXOTH ? S_IRWXO : 0);
}

bool lies_within(const fs::path& inner, const fs::path& outer) {
  std::error_code unreadable;
  const fs::path way = fs::proximate(inner, outer, unreadable);
  return !way.empty() && *way.begin() != "..";
}

Listing list_files(const fs::path& folder, const ListingRules& rules) {
  Walk walk(folder, rules);
  std::error_code missing;
  walk.visit({.rights = ACCESSPERMS, .real = fs::canonical(folder, missing)});
  return std::move(walk.listing);
}

}  // namespace polder
