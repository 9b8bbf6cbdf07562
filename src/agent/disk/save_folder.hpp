// A folder of job save files, and the record beside it. All calls block.
#pragma once

#include <filesystem>
#include <functional>

#include "agent/disk/folder.hpp"
#include "model/frame.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

// With neither a record nor a loss, the folder is known to hold no job.
struct RecordReading {
  std::optional<DiskRecord> record;
  std::string loss;  // why there is none: it is damaged, unreadable, or missing beside save files
};

// Throws UsageError if it is in another release's format, because any run would overwrite it.
RecordReading read_record(const std::filesystem::path& directory);

struct SaveListing {
  std::vector<SaveFile> files;
  std::string unread;  // what is wrong with the first file that was left out
};

// What the name of a file says.
struct SaveName {
  JobId job{};
  Superstep superstep{};
  std::uint64_t run = 0;  // these two are zero in the names of 0.1.0
  std::size_t seat_count = 0;
  std::string suffix;  // of a draft, or of a file that was set aside

  auto operator<=>(const SaveName&) const = default;
};

class SaveFolder {
 public:
  explicit SaveFolder(const std::filesystem::path& directory);  // the one that holds the record

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path path_of(const SaveFile& file) const;

  SaveListing labelled_files() const;  // their content is not verified
  SaveListing verified_files() const;
  std::map<SaveName, std::size_t> count_names() const;  // opens no file
  bool holds_anything() const;                          // with the name of a save, sound or not

  // These throw Malformed if it is corrupt, and std::system_error if it is missing or unreadable.
  Frame read(const SaveFile& file, Allocator& allocator) const;
  Frame map(const SaveFile& file) const;  // its pieces stay on the disk

  // Deletes by name, with drafts and files that were set aside.
  void remove_if(const std::function<bool(const SaveName&)>& is_old) const;
  void remove_all() const;
  void remove_drafts() const;  // only while nobody writes here

 private:
  SaveListing list(bool verify) const;
  void check_label(const SaveFile& file) const;

  std::filesystem::path path_;
};

// For a copy that others have too: what `read` gives, or nothing if it throws.
std::optional<Frame> if_sound(const std::function<Frame()>& read);

}  // namespace polder
