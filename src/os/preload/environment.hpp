// The environment of a program that is about to start. The child of a vfork may not allocate, so
// a changed one lies on the stack.
#pragma once

#include <alloca.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <string_view>

#include "os/ipc/channel_variable.hpp"

namespace polder::preload {

inline bool sets(std::string_view entry, std::string_view name) {
  return entry.size() > name.size() && entry.starts_with(name) && entry[name.size()] == '=';
}

// The last one, as the loader takes it. Null if there is none.
inline const char* value_in(char* const* environment, std::string_view name) {
  const char* value = nullptr;
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (sets(*environment, name)) value = *environment + name.size() + 1;
  }
  return value;
}

// This library, as the agent has put it into LD_PRELOAD. Null until its constructors have run.
const char* path_of_library();

// A wrapper may have taken this library out of LD_PRELOAD. Whatever inherits the channel may become
// the worker, so it gets the library back, behind the wrapper's own.
int with_library_for_worker(char* const* environment, const auto& start) {
  const char* list = value_in(environment, "LD_PRELOAD");
  if (list == nullptr) list = "";
  const char* const own_path = path_of_library();
  if (own_path == nullptr || value_in(environment, kChannelVariable) == nullptr ||
      std::strstr(list, own_path) != nullptr)
    return start(environment);

  std::size_t count = 0;
  while (environment[count] != nullptr) ++count;
  auto** const changed = static_cast<char**>(alloca((count + 2) * sizeof(char*)));
  char** next = std::remove_copy_if(environment, environment + count, changed,
                                    [](const char* entry) { return sets(entry, "LD_PRELOAD"); });
  const std::size_t size = sizeof "LD_PRELOAD=:" + std::strlen(list) + std::strlen(own_path);
  next[0] = static_cast<char*>(alloca(size));
  std::snprintf(next[0], size, "LD_PRELOAD=%s%s%s", list, *list != '\0' ? ":" : "", own_path);
  next[1] = nullptr;
  return start(changed);
}

}  // namespace polder::preload
