// What a halted `--local` job has left to resume from. Its machines only know what was once saved.
#pragma once

#include <filesystem>

#include "model/shape.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

// Makes a halt name what the same command will find on the disks in `directory` and in the archive,
// which may be empty.
void check_against_disks(Ending& halt, const std::filesystem::path& directory,
                         const std::filesystem::path& archive, const Shape& shape,
                         std::size_t seats);

}  // namespace polder
