// Reads the files that a job depends on, and holds its copies of the small ones. All calls block.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "files/inputs/files/blocks.hpp"
#include "os/ipc/sealed_file.hpp"

namespace polder::inputs {

class Contents {
 public:
  static constexpr std::uint64_t kLargestCopyBytes = 4 << 20;

  // For the whole job, since every save holds the copies, and the control store too.
  static constexpr std::uint64_t kMostCopiedBytes = 16 << 20;
  static constexpr std::size_t kMostCopies = 512;

  // Of every byte, which are read again unless the file's stamp rules out a change. None if it
  // cannot be read.
  std::optional<std::uint64_t> digest_of(const std::filesystem::path& path);
  Blocks& blocks() { return blocks_; }

  bool has_room_for(std::uint64_t bytes) const;
  std::uint64_t keep(std::string_view content);  // returns its digest
  bool has_copy(std::uint64_t digest) const { return copies_.contains(digest); }
  std::size_t copy_count() const { return copies_.size(); }
  std::string path_of_copy(std::uint64_t digest) const { return copies_.at(digest).path(); }
  std::string read_copy(std::uint64_t digest) const;
  // A path of the copy that stands for this file: it has the file's mode, and is no other's.
  std::string show_copy(std::uint64_t digest, const std::string& name);

 private:
  // By device and inode.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::pair<FileStamp, std::uint64_t>> digests_;
  Blocks blocks_;
  std::map<std::uint64_t, SealedFile> copies_;
  std::uint64_t copied_bytes_ = 0;
  std::map<std::uint64_t, std::string> shown_as_;
  std::map<std::pair<std::uint64_t, std::string>, SealedFile> twins_;
  std::uint64_t twin_bytes_ = 0;
};

}  // namespace polder::inputs
