#include "files/changes/fate.hpp"

namespace polder::changes {

Fate fate_of(const SavedFile& saved, const Evidence& found, Use use) {
  using enum Fate;
  // A database keeps its own order, as the policy does for ranks, unless this disk has never had
  // it.
  if (saved.is_shared || (saved.is_database && !found.is_log)) {
    if (saved.is_shared ? !found.is_short || found.has_notes : !found.is_older) return kLeft;
    return saved.is_whole() ? kPutBack : kLost;
  }
  if (found.has_foreign_bytes && !found.is_short) return kLeft;

  const bool is_known = found.has_notes || found.is_same_file;
  if (found.is_as_saved) return found.is_log || !is_known ? kAsSaved : kLeft;
  const bool has_only_grown = found.begins_as_saved && !found.was_emptied && !found.was_overwritten;
  const bool may_go_back = found.is_log || !is_known || !found.is_written_in_place;
  if (has_only_grown && (may_go_back || (found.has_notes && found.fits_a_draft))) return kAhead;

  // What has its name now is a later file.
  if (found.was_emptied && saved.is_whole()) {
    if (saved.goes_on ? use != Use::kOverwrite : use == Use::kContinue) return kPutBack;
    if (use == Use::kRead && saved.size() > 0 && !found.is_log)
      return found.can_others_be_ahead ? kEdited : kPutBack;
  }

  // That it does not begin as saved makes no table of it: a save can outlive its execution, and the
  // replay may have written other times into the rows before it.
  const bool is_log = found.is_log || (found.was_held && !found.was_emptied &&
                                       !found.was_overwritten && !found.has_unheard_edits);
  if (!is_log && is_known) {
    if (found.was_emptied) return kLeft;
    const bool is_intact =
        !found.is_short && !found.is_older && (found.is_same_file || found.was_changed);
    const bool is_needed = is_intact && use != Use::kOverwrite;
    if (is_needed && saved.is_whole() && found.was_changed && !found.was_held)
      return found.can_others_be_ahead ? kEdited : kPutBack;
    if (is_needed && found.is_long && (found.was_held || (!found.has_notes && saved.goes_on))) {
      const bool may_be_log = !found.was_overwritten && (found.was_replayed || !found.has_notes);
      if (saved.is_whole() && !found.can_others_be_ahead) return kPutBack;
      if (saved.is_whole() && may_be_log) return kInDoubt;
      if (may_be_log && !found.begins_as_saved) return kLost;
    }
    // Writes at fixed places bear a repeat, and other pods may be reading what is ahead.
    if (is_intact && (found.was_changed || found.was_held || !found.has_notes || found.may_differ))
      return kLeft;
  }
  if (found.has_saved_bytes) return kPutBack;
  return found.was_emptied || (!is_log && !found.is_short) ? kLeft : kLost;
}

}  // namespace polder::changes
