// Copies of large inputs on this machine's own disk, where nobody else changes them. They last for
// one run. All calls block.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>

namespace polder::inputs {

class PrivateCopies {
 public:
  explicit PrivateCopies(const std::filesystem::path& machines_folder);  // empty for no copies
  PrivateCopies(const PrivateCopies&) = delete;
  ~PrivateCopies();

  bool has_room_for(std::uint64_t bytes) const;
  // None if the disk has too little room, or the file does not have that digest.
  std::optional<std::string> path_for(const std::string& file, std::uint64_t digest);

 private:
  std::filesystem::path folder_;
  std::set<std::uint64_t> digests_;
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace polder::inputs
