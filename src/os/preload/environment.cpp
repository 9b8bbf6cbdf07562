#include "os/preload/environment.hpp"

#include <dlfcn.h>

namespace polder::preload {
namespace {

// The child of a fork may not ask the loader.
const char* const own_path = []() -> const char* {
  Dl_info library{};
  return ::dladdr(&own_path, &library) != 0 ? library.dli_fname : nullptr;
}();

}  // namespace

const char* path_of_library() { return own_path; }

}  // namespace polder::preload
