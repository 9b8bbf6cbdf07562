#pragma once

namespace polder {

// Holds the channel's version, for a process that may become a worker. A worker removes it.
inline constexpr const char* kChannelVariable = "POLDER_CHANNEL";

}  // namespace polder
