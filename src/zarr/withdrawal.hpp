// Hides from a store's readers what is about to be overwritten, or was taken back. The chunks stay.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "polder/core.hpp"

namespace polder::zarr {

using Rewrite = std::function<void(const std::filesystem::path&, std::string_view)>;

Index shown_frames(const std::filesystem::path& array);

void hide_array(const std::filesystem::path& array);

// All but the first `count`.
void hide_frames(const std::filesystem::path& array, Index count, const Rewrite& rewrite);

// The same, also in the array that is named after the frames' dimension, and in `.zmetadata`.
void hide_frames_and_their_axis(const std::filesystem::path& array, Index count,
                                const Rewrite& rewrite);

}  // namespace polder::zarr
