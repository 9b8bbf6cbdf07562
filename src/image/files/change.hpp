// One change that the program in an image makes outside its memory.
#pragma once

#include "image/files/note.hpp"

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
    kLink,        // to the file `text`
    kSymlink,     // to `text`
    kCommand,     // `text`, in the folder `path`. `number` is the notebook that notes it
  };

  Kind kind{};
  std::string path;
  std::uint64_t number = 0;
  std::string text;
  POLDER_FIELDS(kind, path, number, text)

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

struct Outcome {
  std::int64_t result = 0;  // of an append, where it landed
  FileStatus after;         // of the file, if its content changed
  Stamp stamp;
  POLDER_FIELDS(result, after, stamp)
};

// What came of a batch.
using Receipt = std::vector<Outcome>;

}  // namespace polder::image
