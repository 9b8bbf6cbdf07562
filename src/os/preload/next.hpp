// What the parts of the preloaded library share. See calls.cpp.
#pragma once

#include <dlfcn.h>
#include <sys/stat.h>

#include <cstdint>

// The definition that this library hides.
#define POLDER_NEXT(name)                                                         \
  [] {                                                                            \
    static void* const next = ::dlsym(RTLD_NEXT, #name);                          \
    return reinterpret_cast<decltype(&::name)>(next); /* NOLINT(*-parentheses) */ \
  }()

namespace polder::preload {

inline std::uint64_t key_of(const struct stat& file) { return file.st_ino ^ file.st_dev << 44; }

}  // namespace polder::preload
