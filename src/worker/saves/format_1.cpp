#include "worker/saves/format_1.hpp"

#include <fmt/core.h>

#include <fstream>
#include <map>

#include "worker/fingerprint.hpp"

namespace polder::worker::format_1 {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kBlockBytes = 64 * 1024;
constexpr std::uintmax_t kMaxBlocks = 512;

std::map<fs::path, std::uintmax_t> sizes_under(const fs::path& path) {
  if (!fs::is_directory(path)) return {{path, fs::file_size(path)}};
  std::map<fs::path, std::uintmax_t> sizes;
  for (const auto& entry : fs::recursive_directory_iterator(path)) {
    if (entry.is_regular_file()) sizes[entry.path()] = entry.file_size();
  }
  return sizes;
}

std::string read_block(const fs::path& file, std::uintmax_t offset, std::uintmax_t file_size) {
  std::string block(std::min(kBlockBytes, file_size - offset), '\0');
  std::ifstream stream(file, std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(offset));
  if (!stream.read(block.data(), std::ssize(block))) {
    throw UsageError(fmt::format("cannot read input '{}'", file.string()));
  }
  return block;
}

std::uint64_t fingerprint_of_input(const fs::path& path) try {
  const auto sizes = sizes_under(path);
  std::uintmax_t total = 0;
  for (const auto& [file, size] : sizes) total += size;
  const std::uintmax_t stride = total == 0 ? 1 : (total - 1) / (kBlockBytes * kMaxBlocks) + 1;

  std::uint64_t fingerprint = 0;
  std::uintmax_t blocks = 0;
  for (const auto& [file, size] : sizes) {
    fingerprint =
        mix(fingerprint, fmt::format("{} {}", file.lexically_relative(path).string(), size));
    for (std::uintmax_t offset = 0; offset < size; offset += kBlockBytes) {
      if (blocks++ % stride == 0) fingerprint = mix(fingerprint, read_block(file, offset, size));
    }
  }
  return fingerprint;
} catch (const fs::filesystem_error& error) {
  throw UsageError(
      fmt::format("cannot read input '{}': {}", path.string(), error.code().message()));
}

}  // namespace

bool is_same_input(const Declaration& saved, const Declaration& declared) {
  constexpr std::string_view kBefore = "input '";
  const std::string& what = declared.what;
  if (!what.starts_with(kBefore)) return false;
  const std::string path = what.substr(kBefore.size(), what.size() - kBefore.size() - 1);
  return saved.fingerprint == mix(0, std::to_string(fingerprint_of_input(path)));
}

}  // namespace polder::worker::format_1
