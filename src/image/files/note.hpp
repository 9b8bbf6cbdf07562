// What a rank writes down about its changes to files.
#pragma once

#include <compare>
#include <vector>

#include "image/files/real_file.hpp"

namespace polder::image {

// How many supersteps the job has passed, and how many the rank's pod has passed since. A rank
// makes at most one batch of changes at each.
struct Moment {
  std::int64_t of_job = 0;
  std::int64_t of_pod = 0;
  POLDER_FIELDS(of_job, of_pod)

  auto operator<=>(const Moment&) const = default;
};

struct Note {
  enum class Kind : std::uint8_t {
    // The *steps back*, each of which undoes a change that is about to be made.
    kAbsent,   // nothing had this name
    kSize,     // the file had `size` bytes. In this and the next, `text` is its identity
    kBytes,    // its `size` bytes at `offset` are in the file `kept`, from `number` on
    kName,     // this was the name of what is now `kept`
    kFolder,   // it was an empty folder of mode `number`
    kMode,     // it had the mode `number`
    kMoved,    // to `text`
    kCommand,  // `text` ran, and nothing undoes that. `kept` is its ticket, and `number` the
               // identity of the notebook's folder
    // How far the rank has come on this disk.
    kBegun,
    kAppending,  // `size` bytes, whose digest is `number`
    kLanded,     // the same, at `offset`
    kDone,       // as are all batches from `since` on. `text` is the receipt
    kHas,        // what the batch of `since` left in this file, whatever kDone says
    kLacks,      // the same
    kGiven,      // the user has copied this file here
    kGone,       // the job itself has moved or removed the notebook `number`
    // What the rank has found after a command.
    kLeft,   // `size` bytes, whose beginning has the digest `number`
    kTaken,  // nothing of this name
  };

  Kind kind{};
  std::string path;  // from the notebook's folder
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t number = 0;
  std::string text;
  std::string kept;  // a name in the notebook
  Moment since;
  bool is_forgotten = false;  // what the step back needs is no longer kept
  std::uint64_t turn = 0;     // of a step back, among those of all ranks
  std::uint64_t timeline = 0;
  std::uint64_t run = 0;
  int pod = 0;
  Moment moment;
  POLDER_FIELDS(kind, path, offset, size, number, text, kept, since, is_forgotten, turn, timeline,
                run, pod, moment)

  std::uint64_t place_in_file = 0;  // as read_notes found it
  bool is_own = false;              // as steps_back_in found it: of this rank

  bool is_step_back() const { return kind <= Kind::kCommand; }
  bool is_of_content() const { return kind == Kind::kSize || kind == Kind::kBytes; }
  bool is_of_file(std::uint64_t identity) const {
    return is_of_content() && is_lasting(identity) && text == std::to_string(identity);
  }
};

std::uint64_t draw_identity();  // at random, and never 0

// A file of notes has the identity of the process that writes it, and then these.
std::string sealed(const Note& note);
// Leaves out a last note that a fault has cut short.
std::vector<Note> read_notes(const Descriptor& file);

}  // namespace polder::image
