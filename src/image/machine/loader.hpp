// Puts a program into a fresh image, as Linux's execve would put it into a process.
#pragma once

#include "image/machine/code_files.hpp"
#include "image/machine/threads.hpp"

namespace polder::image {

struct Program {
  std::string path;
  std::vector<std::string> arguments;  // with the program's name
};

// `seed` gives the stack's canary and the C library's pointer guard. Throws UsageError.
ThreadState load(const Program& program, std::uint64_t seed, AddressSpace& memory, CodeFiles& code);

// Whether the C library in an image that starts here would choose AVX2 and FMA. It chooses nothing
// newer, so all such processors can go on with each other's images, and compute alike.
bool has_avx2_and_fma();

}  // namespace polder::image
