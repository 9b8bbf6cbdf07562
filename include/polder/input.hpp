// For code that reads files with no Job at hand, or too little of them to check them whole. See
// Job::input. Any thread may call these at any time, and without an agent they do nothing.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

namespace polder {

// As Job::input, but not every worker has to call it.
void declare_input(const std::filesystem::path& path);

// A file or folder of which workers read only some parts, and which is checked as they do. The
// program cuts it into numbered parts in the same way everywhere: 100,000 or fewer do best.
class InputInParts {
 public:
  struct Part {
    std::uint64_t number = 0;
    std::span<const std::byte> content;  // as read, or as decoded
  };

  // The job keeps a copy of a small file, in each save. That is of no use for a tile of a mosaic
  // which is too large to copy whole.
  enum class Copy : std::uint8_t { kIfSmall, kNever };

  // Make it before the file is opened.
  explicit InputInParts(std::filesystem::path path, Copy copy = Copy::kIfSmall);

  // Call it before the content is used. It ends the job if any worker has ever read other content
  // for one of these parts, or if a part is new to the job and the file has changed since.
  void check(std::span<const Part> parts) const;

 private:
  std::filesystem::path path_;
};

}  // namespace polder
