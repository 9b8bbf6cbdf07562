// Reads the start of a collected file, and digests it.
#pragma once

#include <array>
#include <filesystem>
#include <fstream>
#include <optional>

#include "model/bytes.hpp"

namespace polder::results {

inline constexpr std::size_t kBlockBytes = std::size_t{16} << 10;
inline constexpr std::size_t kMaxPartBytes = 16 * kBlockBytes;

class BlockReader {
 public:
  BlockReader(const std::filesystem::path& path, std::uint64_t size)
      : file_(path, std::ios::binary), left_(size) {}

  // Whole blocks, so that the digest is the same however it is read.
  std::string read(std::size_t most_bytes) {
    std::string bytes(std::min(left_, most_bytes / kBlockBytes * kBlockBytes), '\0');
    bytes.resize(file_.read(bytes.data(), std::ssize(bytes)).gcount());
    left_ -= bytes.size();
    for (std::size_t at = 0; at < bytes.size(); at += kBlockBytes) {
      const std::span block(std::string_view(bytes).substr(at, kBlockBytes));
      const std::array both{digest_, digest_of(std::as_bytes(block))};
      digest_ = digest_of(std::as_bytes(std::span(both)));
    }
    return bytes;
  }

  bool has_failed() const { return !file_; }
  bool is_done() const { return left_ == 0; }
  const Digest& digest() const { return digest_; }

 private:
  std::ifstream file_;
  std::uint64_t left_;
  Digest digest_{};
};

inline std::optional<Digest> digest_of_start(const std::filesystem::path& path,
                                             std::uint64_t size) {
  BlockReader reader(path, size);
  while (!reader.has_failed() && !reader.is_done()) reader.read(kMaxPartBytes);
  return reader.has_failed() ? std::nullopt : std::optional(reader.digest());
}

}  // namespace polder::results
