// One change that the program in an image makes outside its memory.
#pragma once

#include "image/files/open_file.hpp"

namespace polder::image {

struct Change {
  enum class Kind : std::uint8_t {
    // These change a file's content, and the program goes on without waiting for them.
    kCreate,  // unless it is there. `number` is the mode
    kResize,  // to `number`
    kWrite,   // `text` at `number`
    kAppend,  // `text`, which lands at `number` or later
    kSync,
    // The program waits for the result of these.
    kCreateNew,   // `number` is the mode
    kMakeFolder,  // the same
    kSetMode,     // the same
    kRemove,      // `number` has the flags of unlinkat
    kRename,      // to `text`
    kLink,        // to the file `text`. `number` has the flags of linkat
    kSymlink,     // to `text`
    kCommand,     // `text`, in the folder `path`. `number` is the notebook that notes it
  };

  Kind kind{};
  std::string path;
  std::uint64_t number = 0;
  std::string text;
  // Of a change of content. `path` was the file's name when the change was held.
  FileNode* file = nullptr;  // null in a replay on another disk, which goes by that name
  mode_t mask = 0;           // the program's, at a creation
  std::string present_name;  // when the change is made, if that is known

  bool has_descriptor() const { return file != nullptr && file->real; }
  std::string target() const { return has_descriptor() ? path_of(file->real) : path; }
  bool is_of_content() const { return kind <= Kind::kSync; }
  bool empties() const { return kind == Kind::kResize && number == 0; }
  bool builds_on_content() const {
    return kind == Kind::kRename || (is_of_content() && kind != Kind::kCreate && !empties());
  }
};

// When a change was first made, and where it was noted.
struct Stamp {
  std::uint64_t run = 0;
  Moment moment;
  std::uint64_t notebook = 0;
  int depth = 0;           // of the file below the notebook's folder
  std::uint64_t name = 0;  // a digest of its real path from there
  POLDER_FIELDS(run, moment, notebook, depth, name)
};

// Of a change of names, `after` has only the time.
struct Outcome {
  std::int64_t result = 0;  // of an append, where it landed
  FileStatus after;         // of the file, if its content changed, with its identity for the inode
  Stamp stamp;
  POLDER_FIELDS(result, after, stamp)
};

// What came of a batch.
using Receipt = std::vector<Outcome>;

}  // namespace polder::image
