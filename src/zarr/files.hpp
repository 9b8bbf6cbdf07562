// The files of a store, and their compression. Failures throw std::runtime_error.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace polder::zarr {

// Nothing if there is no such file.
std::optional<std::string> read_file(const std::filesystem::path& path);

// Durably. The file may be missing.
void remove_file(const std::filesystem::path& path);

// Empty if there is no such folder.
std::vector<std::filesystem::path> list_folder(const std::filesystem::path& folder);

// Durably and in order, into a folder that may be new.
void move_files(const std::vector<std::filesystem::path>& files,
                const std::filesystem::path& folder);

// Writes durably and by rename, so that any number of writers of the same bytes may race. The
// file is drafted in the folder `drafts`, which another writer may remove at any time.
// `is_wanted` is asked once the draft exists. So a writer that stalls, and whose successor has
// removed `drafts`, asks again before it can rename anything.
void replace_file(const std::filesystem::path& path, std::string_view bytes,
                  const std::filesystem::path& drafts, const std::function<bool()>& is_wanted);

// Runs a task for each number below a count, on any threads.
using ForEach = std::function<void(std::size_t, const std::function<void(std::size_t)>&)>;
void one_by_one(std::size_t count, const std::function<void(std::size_t)>& task);

// As replace_file, for files in one folder, which share the disk's commits.
using BytesOf = std::function<std::string(std::size_t number)>;
void replace_files(std::span<const std::filesystem::path> paths, const BytesOf& bytes_of,
                   const std::filesystem::path& drafts, const std::function<bool()>& is_wanted,
                   const ForEach& for_each);

inline constexpr int kBloscLevel = 5;

std::string blosc_lz4(std::string_view bytes, std::size_t element_size);

// `codec` is a Zarr compressor's id, or empty for none. Nothing unless there are `size` bytes.
std::optional<std::string> decompress(std::string_view codec, std::string packed, std::size_t size);

}  // namespace polder::zarr
