// Facts about a whole folder or database, which a ledger holds under names that read well in a
// message.
#pragma once

#include "files/inputs/files/contents.hpp"
#include "files/inputs/ledger/ledger.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::inputs {

inline const std::string kListOfFiles = "the list of files in ";
inline const std::string kAllFiles = "a file in ";

inline bool is_folder_digest(const std::string& name) {
  return name.starts_with(kListOfFiles) || name.starts_with(kAllFiles);
}

// Earlier writes that a Zarr array keeps for a resume. They are no part of any input.
inline bool is_kept_by_polder(std::string_view path) {
  return path.find("/.polder-kept") != path.npos ||
         path.find(input_socket::kNotebookPrefix) != path.npos;
}

// It passes over folders that cannot be read, such as lost+found.
inline auto all_entries_of(const std::filesystem::path& folder) {
  return std::filesystem::recursive_directory_iterator(
      folder, std::filesystem::directory_options::skip_permission_denied);
}

// Of a file, or of one of those prefixes followed by a name. None if a file cannot be read, and
// throws std::system_error if a folder cannot.
std::optional<std::uint64_t> digest_by_name(const std::string& name, Contents& contents);

// Of a file that is read in parts, whose log has a record only if it held anything at first.
bool has_other_log(const Ledger& ledger, const std::string& name, Contents& contents);

}  // namespace polder::inputs
