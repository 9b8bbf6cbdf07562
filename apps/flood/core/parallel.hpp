// The threads that load, check and write. They rest while the stencil's own take the steps.
#pragma once

#include <functional>

#include "core/window.hpp"

namespace flood {

// With the caller's own. A process has one until this is called.
void use_threads(int count);

// Runs `task` for each number below `count`, and throws what the lowest of them throws. Any thread
// may call it, also within a task, where it uses that thread alone.
void in_parallel(std::size_t count, const std::function<void(std::size_t)>& task);

// Cuts a window for such tasks, row by row, and along the tiles that files usually have.
std::vector<Window> parts_of(const Window& window);
void for_each_part(const Window& window, const std::function<void(const Window&)>& task);

// The parts of a window inside the grid that lie between multiples of so many rows and columns.
std::vector<Window> tiles_of(const Window& window, Index rows, Index columns);

}  // namespace flood
