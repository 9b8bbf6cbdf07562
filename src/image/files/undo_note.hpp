// What a file was like before a rank changed it, and the file in which a rank keeps such notes.
#pragma once

#include <compare>
#include <vector>

#include "image/files/real_file.hpp"

namespace polder::image {

// How many supersteps the job has passed, and how many the rank's pod has passed since.
struct Moment {
  std::int64_t of_job = 0;
  std::int64_t of_pod = 0;
  POLDER_FIELDS(of_job, of_pod)

  auto operator<=>(const Moment&) const = default;
};

struct UndoNote {
  enum class Kind : std::uint8_t {
    kAbsent,
    kSize,      // before it was extended
    kContent,   // before it was overwritten, or lost its name
    kReplaced,  // the same, of one that is too large to keep or is no plain file
    kUnknown,
    kCommandRan,  // `path` is its text
  };

  Kind kind{};
  std::string path;
  std::uint64_t size = 0;
  mode_t mode = 0;
  std::string content;
  std::uint64_t run = 0;
  Moment moment;
  POLDER_FIELDS(kind, path, size, mode, content, run, moment)
};

struct UndoNotes {
  std::uint64_t identity = 0;  // drawn when the file is made. 0 if there is none
  std::vector<UndoNote> notes;
};

std::uint64_t draw_identity();  // at random, and never 0

// Leaves out a last note that a fault has cut short.
UndoNotes read_notes(const std::string& path);
// These return once the disk has the notes.
void write_notes(const std::string& path, const UndoNotes& all);
void append_note(const std::string& path, const UndoNote& note);

}  // namespace polder::image
