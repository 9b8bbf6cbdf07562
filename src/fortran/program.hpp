// The program's executable and libraries, as far as they hold Fortran or call Polder.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

namespace polder::fortran {

// From now on they call `stand_in` in place of that function of another library.
void redirect_calls(std::string_view name, void* stand_in);

// Their module variables, those of the main program, and those with `save`.
std::vector<std::span<const std::byte>> static_memory();

}  // namespace polder::fortran
