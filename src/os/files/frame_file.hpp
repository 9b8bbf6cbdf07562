// A frame on disk, with a checksum on every part. docs/formats.md gives the layout.
// All of these block, and throw std::system_error if a file is missing or the disk fails or is
// full.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "model/errors.hpp"
#include "model/frame.hpp"

namespace polder {

// Also of all that these files hold. Every version keeps a file's first 104 bytes as they are.
inline constexpr std::uint32_t kFormatVersion = 3;

inline constexpr std::size_t kMaxLabelBytes = std::size_t{1} << 20;

// A sound file from a later release.
struct OtherFormat : Malformed {
  using Malformed::Malformed;
};

class Reserve;

// As write_durably. The label is the caller's short description of the content. Only a frame
// without attachments can go into a reserve.
void write_frame_file(const std::filesystem::path& path, std::string_view label, const Frame& frame,
                      Reserve* reserve = nullptr);

// These throw Malformed if the file is corrupt or cut short, and OtherFormat for its version.
// The first two check the file's length, but read and verify nothing beyond the label.
std::uint32_t read_frame_version(const std::filesystem::path& path);
std::string read_frame_label(const std::filesystem::path& path);
Frame read_frame_file(const std::filesystem::path& path, Allocator& allocator = heap());

// Verifies as much, but the pieces stay on the disk.
Frame map_frame_file(const std::filesystem::path& path);

}  // namespace polder
