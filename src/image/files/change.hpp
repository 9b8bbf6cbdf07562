// One change that the program in an image makes outside its memory.
#pragma once

#include <optional>

#include "image/files/real_file.hpp"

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
    kCommand,     // `text`, in the folder `path`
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

// What came of a change. By this a replay tells whether it sees a disk that has had the change.
struct Outcome {
  std::int64_t result = 0;   // of an append, where it landed
  FileStatus after;          // of the file if its content changed, and otherwise of its folder
  std::uint64_t folder = 0;  // see identity_of_folder
  std::uint64_t view = 0;    // see identity_of_view
  std::optional<std::uint64_t> home;  // see UndoLog::identity
  POLDER_FIELDS(result, after, folder, view, home)
};

}  // namespace polder::image
