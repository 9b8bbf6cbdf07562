// The part of OwnFiles that keeps a copy of a file which no save holds, before its first edit in
// place. A replay could otherwise read bytes that its earlier execution has written.
#include <algorithm>

#include "files/changes/disk_facts.hpp"
#include "files/changes/own_files.hpp"
#include "os/files/files.hpp"

namespace polder::changes {

namespace fs = std::filesystem;

// For all runs. Each copy in it is named by its stretch.
fs::path OwnFiles::folder_of_originals(const std::string& name) const {
  return hooks_.notebook_for(name).folder_of_overwrites(name, 0) /
         std::to_string(index(worker_.rank));
}

void OwnFiles::keep_original(const std::string& name) {
  const auto size = unkept_.extract(name);
  if (!size || worker_.is_on_way_back || !run_.is_protected || is_of_sqlite(name) ||
      ::access(name.c_str(), R_OK) < 0)
    return;
  const fs::path folder = folder_of_originals(name);
  const fs::path copy = folder / std::to_string(worker_.now.stretch);
  if (Notebook& notebook = hooks_.notebook_for(name); notebook.is_stale()) notebook.refresh();
  if (!is_alone_with(name) || fs::exists(copy)) return;
  create_directories_durably(folder);
  write_durably(copy, read_file(name).substr(0, size.mapped()));
}

void OwnFiles::fill_from_original(const std::string& name, SavedFile& file) const {
  if (file.is_whole() || !has_any(notes_on(name), &Note::has_written)) return;
  const fs::path folder = folder_of_originals(name);
  std::set<Stretch> stretches;
  for (const fs::path& copy : list_directory(folder)) {
    const std::string digits = copy.filename();
    if (std::ranges::all_of(digits, ::isdigit)) stretches.insert(std::stoull(digits));
  }
  const auto first = stretches.lower_bound(worker_.start.stretch);
  if (first == stretches.end()) return;
  SavedFile original;
  original.capture(folder / std::to_string(*first), file.size());
  if (original.size() != file.size()) return;
  file.bytes = std::move(original.bytes);
  // Between two runs, it may be the user who has edited it.
  file.is_altered |= worker_.view != ViewNumber{};
}

}  // namespace polder::changes
