// The files of an agent's folder that a relay passes on, as one agent leaves them to the next.
#pragma once

#include <filesystem>
#include <vector>

#include "os/descriptor.hpp"

namespace polder::remote {

// Opens them for a new agent, by Stream. They are empty, but for the lines that the disk has kept.
std::vector<Descriptor> begin_streams(const std::filesystem::path& disk);

}  // namespace polder::remote
