#pragma once

#include <filesystem>
#include <functional>

#include "core/results.hpp"

namespace flood {

struct FrameStore {
  std::filesystem::path folder;
  // The files that show a frame to readers, given the .zarray of the depths so far.
  std::function<StoreFiles(Index frame, double time, const std::string& zarray)> describe;
  // Between cells and the bytes of a chunk, on any thread.
  std::function<std::string(std::span<const float> values)> pack;
  std::function<void(std::string_view bytes, std::span<float> values)> unpack;
};

}  // namespace flood
