// The files of an agent's folder that a relay passes on, as one agent leaves them to the next.
#pragma once

#include "cli/remote/messages.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

// Opens them for a new agent, by Stream. They are empty, but for lines that the last agent counted
// as printed and no launcher has had. Those of another command go to `unread-output`.
std::vector<Descriptor> begin_streams(const std::filesystem::path& disk, const Order& order);

// Whether it holds such lines.
bool owes_lines(const std::filesystem::path& disk);

// Makes them those of another command.
void disown_lines(const std::filesystem::path& disk);

}  // namespace polder::remote
