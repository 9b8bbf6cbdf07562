// Writes through a descriptor that a replay must not simply repeat, since they go over bytes
// that are there. The agent hears of them, and says what to leave out. See files/changes.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdio>
#include <optional>
#include <span>

namespace polder::preload {

using Pieces = std::span<const iovec>;
inline constexpr off_t kAtItsPlace = -1;

void order_writes(int descriptor, int flags);  // after each opening

int duplicate_in_order(int descriptor, int number, int (*duplicate)(int, int));  // as by dup2

// Leaves errno alone unless a write fails. None if nothing is left out.
std::optional<ssize_t> write_in_part(int descriptor, Pieces pieces, off_t offset);

// Around a write, so that the closing can tell where the appended bytes lie. Both keep errno.
bool follows_append(int descriptor, off_t offset);
void note_append(int descriptor, ssize_t count);

// `call` writes all the pieces.
ssize_t in_order(int descriptor, Pieces pieces, off_t offset, const auto& call) {
  if (const std::optional<ssize_t> count = write_in_part(descriptor, pieces, offset)) return *count;
  const bool is_followed = follows_append(descriptor, offset);
  const ssize_t count = call();
  if (is_followed) note_append(descriptor, count);
  return count;
}

// Before a stream of C writes there, or a mapping may.
void note_unheard_edits(int descriptor, bool maps = false);

bool may_cut(int descriptor, off_t length);

}  // namespace polder::preload
