// What a rank's save holds of the files that it has written. Failures throw std::system_error.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "files/changes/note.hpp"
#include "model/snapshot.hpp"
#include "os/files/file_stamp.hpp"

namespace polder::changes {

struct SavedFile {
  std::optional<FileStamp> stamp;    // none if it was absent
  std::optional<Digest> last_block;  // none if only the notes tell of it
  Blob bytes;                        // all of them, or none

  Stretch changed = 0;      // 0 before the loops
  bool goes_on = false;     // it is a log, was edited or held open, or was renamed to or from such
  bool appends = false;     // so it is a log
  bool is_edited = false;   // by anything but appends, ever
  bool is_altered = false;  // and was not only opened so that it could be
  bool is_shared = false;
  bool is_database = false;
  bool was_removed = false;
  std::string renamed_to;

  std::uint64_t size() const { return stamp ? stamp->size : 0; }
  bool is_whole() const { return size_of(bytes) == size(); }

  // Takes the file at this path, with its bytes if they are no more than so many. Pieces that have
  // not changed are shared with the last save.
  void capture(const std::string& path, std::uint64_t most_bytes);
  bool is_same_file(const std::string& path) const;
  bool is_beginning_of(const std::string& path) const;
  void write_to(const std::string& path) const;  // in place. It must be whole

  POLDER_FIELDS(stamp, last_block, changed, goes_on, appends, is_edited, is_altered, is_shared,
                is_database, was_removed, renamed_to)
};

using SavedFiles = std::map<std::string, SavedFile>;  // by their absolute names

// As a space of a save. If the working directory has changed since, a file may have moved along or
// not, and so comes back under both names.
Chain space_of(const SavedFiles& files);
SavedFiles files_in(const Chain& space);

// From the thread that answers a worker to the one that passes on its saves, which may lag.
class SavedFilesQueue {
 public:
  void put(Stretch from, Chain space);
  Chain at(Stretch stretch);  // and forgets those before

 private:
  std::mutex mutex_;
  std::map<Stretch, Chain> spaces_;
};

// The first of those bytes, up to a piece's size. Fewer if the file has fewer.
std::string read_piece(const std::string& file, std::uint64_t from, std::uint64_t to);

}  // namespace polder::changes
