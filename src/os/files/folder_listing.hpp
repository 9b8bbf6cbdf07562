// The files in a folder of results, as a reader finds them: also those behind links.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "os/files/file_stamp.hpp"

namespace polder {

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
