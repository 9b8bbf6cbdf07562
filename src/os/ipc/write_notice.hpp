// How any process under a worker tells its agent that it has written a file, and how far the
// program had come then. The preloaded library uses this too, so it allocates nothing and needs
// no C++ runtime.
#pragma once

#include <array>
#include <climits>
#include <cstddef>
#include <cstdint>

namespace polder::write_notice {

// Paths under /proc. Without them, the calls below do nothing.
inline constexpr const char* kPipeVariable = "POLDER_WRITES";
inline constexpr const char* kPageVariable = "POLDER_POSITION";
inline constexpr const char* kCollectsVariable = "POLDER_COLLECTS";  // not empty under --collect
// Under an MPI program's command, a file to which each path is appended too, with a zero after it.
// A folder stands for itself alone there if its path ends in a slash. One that is about to be
// removed has a minus before it.
inline constexpr const char* kListVariable = "POLDER_WRITTEN_NAMES";

// Of the folder in which `--collect` keeps its books, and which no process under a worker sees.
inline constexpr const char* kBooksPrefix = ".polder-results-";

inline constexpr std::size_t kMostLevels = 32;

// In memory that a worker shares with its agent and its children. The agent fills it for the save
// that the worker starts from, and the worker moves it on at each boundary.
struct Page {
  std::uint32_t start = 0;        // which of the agent's starts of a worker this is
  std::uint32_t is_way_back = 0;  // the worker is not back at its save yet
  std::uint64_t ordinal = 0;      // as in Position
  std::array<std::uint64_t, kMostLevels> boundaries{};  // that each level has passed

  // See await_seal.
  std::uint64_t has_written = 0;  // since the last seal
  std::uint32_t seals_asked = 0;
  std::uint32_t seals_made = 0;

  // See worker/loops/stretches.hpp.
  std::uint64_t stretch = 0;
  std::uint32_t has_changed = 0;  // a file, in this stretch
  std::uint32_t has_shadows = 0;
  std::uint64_t has_observed = 0;  // afresh
  std::uint64_t has_looped = 0;    // the first superstep shares its stretch with the code before it

  void show(const auto& position) {
    for (std::size_t level = 0; level < position.levels.size(); ++level) {
      const auto& progress = position.levels[level];
      boundaries[level] = index(progress.passed) + index(progress.superstep);
    }
    stretch = ordinal = position.ordinal();
    is_way_back = 0;
  }
};

// The path follows it, with no link in its folders. With no path, it asks for a seal. That of a
// delivery is answered only once the launcher has the files.
struct Header {
  enum class Kind : std::uint64_t { kWrite, kCopy, kRemoval, kDelivery, kTool, kAppend };

  Page page;
  std::uint64_t path_bytes = 0;
  Kind kind = Kind::kWrite;
  std::int64_t tool_start = 0;  // nanoseconds of the system's clock
};

// A pipe keeps no longer write in one piece.
inline constexpr std::size_t kMostPathBytes = PIPE_BUF - sizeof(Header);

// These keep errno. A relative path starts at the descriptor `folder`. A folder stands for all
// that is in it.
void tell_of_open_file(int file, bool only_appends = false);
void tell_of_name(int folder, const char* path);
void tell_of_folder(int folder, const char* path);  // that was made, or found to be there
void tell_of_copy(int file);  // of what was written on another disk, so that it replaces nothing
void tell_of_removal(int folder, const char* path);  // beforehand, so that no crash hides it
void tell_of_tool();  // before a program starts that will tell of nothing

// For an agent that has written or removed a file in a worker's stead.
void tell_for_worker(const char* pipe, int page, const char* path);

// For a worker that has an agent. From then on `own_page` is null only if the agent is out of
// sight.
void map_own_page();
inline Page* own_page = nullptr;

// Before a worker leaves its position: if it or a child has written there, waits until the agent
// has noted what those files hold. See files/results/seal.hpp.
void await_seal();

// As polder::await_collection.
bool await_delivery();

}  // namespace polder::write_notice
