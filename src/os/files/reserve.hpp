// Room on a disk for one last small file, which no other writer can take. The calls block, and
// throw std::system_error.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>

namespace polder {

class Reserve {
 public:
  explicit Reserve(std::filesystem::path path) : path_(std::move(path)) {}

  void hold(std::size_t bytes);
  // Like write_durably, but into that room, which is then gone. Both are in one directory.
  void spend_on(const std::filesystem::path& path, std::span<const std::string_view> parts);
  void release();

 private:
  std::filesystem::path path_;
  std::size_t bytes_ = 0;
};

}  // namespace polder
