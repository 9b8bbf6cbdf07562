// The files that `--unprotected` names. They are no results, so Polder neither refuses nor mends
// what a restart does to them.
#pragma once

#include <fnmatch.h>

#include <algorithm>
#include <span>
#include <string>

namespace polder {

// Has a pattern on each line, for workers.
inline constexpr const char* kUnprotectedVariable = "POLDER_UNPROTECTED";

// `name` is absolute. A pattern that is not may begin in any folder. A name also matches itself.
inline bool is_unprotected(const std::string& name, std::span<const std::string> patterns) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    const std::string end = pattern.substr(pattern.starts_with("./") ? 2 : 0);
    const std::string whole = pattern.starts_with('/') ? pattern : "*/" + end;
    return name.ends_with('/' + end) || ::fnmatch(whole.c_str(), name.c_str(), 0) == 0;
  });
}

// The last sentence of a refusal.
inline std::string offer_to_unprotect(const std::string& name) {
  return "If the file is no result, pass --unprotected '" + name.substr(name.rfind('/') + 1) + "'";
}

}  // namespace polder
