// The environment variables by which an agent tells its workers of a run's mode.
#pragma once

namespace polder {

inline constexpr const char* kCheckVariable = "POLDER_CHECK";  // under `polder check`
inline constexpr const char* kAcceptOldSaveVariable = "POLDER_ACCEPT_OLD_SAVE";

}  // namespace polder
