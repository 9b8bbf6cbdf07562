// Puts files back as they were before the first of some notes.
#pragma once

#include "image/files/undo_note.hpp"

namespace polder::image {

// For each path, the one note that tells how it was at first. A folder comes after its files.
std::vector<UndoNote> first_states(std::vector<UndoNote> notes);

// All that this takes away is first copied into the folder `aside`, since it need not be the job's.
// False if the file stays as it is.
bool put_back(const UndoNote& state, const std::string& aside);

}  // namespace polder::image
