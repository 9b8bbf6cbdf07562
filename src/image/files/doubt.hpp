// Finds out whether an append has landed, after a fault between it and its note.
#pragma once

#include <functional>
#include <optional>

#include "image/files/change.hpp"

namespace polder::image {

// Where the append begins, if the file has it from `start` on, or ends with a part of it. `appends`
// gives the notes of all that may lie there. Ranks in doubt with equal texts may take each other's.
// Throws UsageError if bytes that no note explains may be the append's.
std::optional<std::uint64_t> find_landing(const Change& append, std::uint64_t start,
                                          const std::function<std::vector<Note>()>& appends);

}  // namespace polder::image
