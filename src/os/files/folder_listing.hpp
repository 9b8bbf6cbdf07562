// The files in a folder of results, as a reader finds them: also those behind links.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/ids.hpp"
#include "os/files/time_stamps.hpp"

namespace polder {

struct FileStamp {
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  FileTime born;  // zero if the file system does not say
  FileTime modified;
  FileTime changed;
  FileTime accessed;
  std::uint32_t mode = 0;
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
  std::uint32_t links = 0;

  bool is_same_file(const FileStamp& other) const {
    return inode == other.inode && born == other.born;
  }
  bool may_have_same_bytes(const FileStamp& other) const {
    return is_same_file(other) && size == other.size && modified == other.modified;
  }
  bool is_untouched_since(const FileStamp& other) const {
    return may_have_same_bytes(other) && changed == other.changed;
  }
  POLDER_FIELDS(inode, size, born, modified, changed, accessed, mode, owner, group, links)
};

// Of whatever the path leads to. None, with errno set, if that fails.
std::optional<FileStamp> stamp_of(const std::filesystem::path& path);

// The permission bits of those who may enter a folder with that mode. The owner's are always in.
std::uint32_t admitted_by(std::uint32_t folder_mode);

bool lies_within(const std::filesystem::path& inner, const std::filesystem::path& outer);

struct ListedFile {
  std::string name;  // within the listed folder
  FileStamp stamp;
  std::uint32_t rights = 0;  // its permission bits, less those that a folder on its way denies
  std::string real;          // its absolute path, with no link in it
  std::vector<std::string> links;  // on its way, each by the real path of its folder
  bool is_outside = false;         // a folder on its way is a link that leads out of the listed one
};

struct Listing {
  std::vector<ListedFile> files;
  std::map<std::string, std::string> unreadable;  // by name: a message
};

struct ListingRules {
  std::filesystem::path avoided;  // no link is followed to a folder that holds it
  std::vector<std::string> hidden_prefixes;
  std::string mark_prefix;  // a folder with such an entry is left out
  std::string skip_prefix;  // and so is NAME, if this and NAME make the name of a file beside it
};

// A link that leads in a circle or to nothing is left out. A file lists itself, with no name.
Listing list_files(const std::filesystem::path& folder, const ListingRules& rules);

}  // namespace polder
