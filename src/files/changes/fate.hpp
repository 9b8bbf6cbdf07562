// What a restart does with a file that its rank alone has written. See own_files.hpp.
#pragma once

#include <cstdint>

#include "files/changes/saved_files.hpp"

namespace polder::changes {

// What the program is about to do with a name.
enum class Use : std::uint8_t { kLook, kRead, kContinue, kOverwrite };

enum class Fate : std::uint8_t {
  kLeft,     // to the policy
  kAsSaved,  // and goes on from there
  kAhead,    // it has only grown since
  kEdited,   // in place, and other pods may be reading it
  kPutBack,
  kLost,
  kInDoubt,  // it may be a log, which must be put back, or a table that other pods are reading
};

struct Evidence {
  // Of the file on this disk, against the saved one.
  bool begins_as_saved = false;
  bool is_as_saved = false;
  bool is_short = false;
  bool is_long = false;
  bool is_older = false;
  bool is_same_file = false;
  bool fits_a_draft = false;
  bool has_saved_bytes = false;  // in the save, or under some name of its rotation

  // By the notes on this disk.
  bool has_notes = false;
  bool is_log = false;
  bool was_held = false;
  bool was_overwritten = false;
  bool has_unheard_edits = false;
  bool was_replayed = false;  // so the save may be of another execution than the bytes before it
  bool is_written_in_place = false;
  bool has_foreign_bytes = false;
  bool was_changed = false;  // these two since the save
  bool was_emptied = false;

  bool may_differ = false;  // as in Run
  bool can_others_be_ahead = false;
};

Fate fate_of(const SavedFile& saved, const Evidence& found, Use use);

}  // namespace polder::changes
