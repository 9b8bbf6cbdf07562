// Files that survive a power cut. Failures throw std::system_error, whose message names the path.
#pragma once

#include <atomic>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/bytes.hpp"

namespace polder {

// Writes the parts and then the pieces end to end under a temporary name, syncs, renames, and syncs
// the directory. So `path` always has its old content or all of the new. A failure leaves no
// temporary file, and what a crash leaves ends in kTemporarySuffix. Only the owner may read the
// file.
void write_durably(const std::filesystem::path& path, std::span<const std::string_view> parts,
                   const Blob& pieces = {});
void write_durably(const std::filesystem::path& path, std::string_view content);

inline constexpr std::string_view kTemporarySuffix = ".partial";

// For a file that is already synced, within one directory.
void rename_durably(const std::filesystem::path& from, const std::filesystem::path& to);

// Makes a directory and its missing parents, and syncs each into the one above.
void create_directories_durably(const std::filesystem::path& path);

// Returns once the disk or file server of that directory has answered, even with an error.
void call_on_storage(const std::filesystem::path& directory);

// A file that is mapped for as long as any of its pieces is held.
class MappedFile {
 public:
  MappedFile(int file, std::size_t size, std::string_view what);
  Piece piece(std::size_t offset, std::size_t size) const;

 private:
  std::shared_ptr<std::byte> start_;
};

// Copies the pieces into one mapped file in that directory. It has no name, and its space is freed
// with the last copy.
Blob copy_to_disk(const std::filesystem::path& directory, const Blob& pieces);

// Has each instalment of this thread's reads and writes counted, so that another can tell slow from
// hung.
void count_progress_in(std::atomic<std::uint64_t>& count);
void note_progress();

std::string read_file(const std::filesystem::path& path);

// Takes off what a power cut has left after a file's last whole line. Nobody else may be appending.
// A file that is missing, cannot be changed, or ends no line in its last 16 MiB stays as it is.
void cut_to_whole_lines(const std::filesystem::path& path);

// Empty if there is no such directory. One that cannot be read is an error.
std::vector<std::filesystem::path> list_directory(const std::filesystem::path& path);

}  // namespace polder
