#include "agent/inputs/code/compiled_modules.hpp"

#include <algorithm>
#include <fstream>

#include "os/files/file_stamp.hpp"

namespace polder::inputs {
namespace {

constexpr std::uint64_t kMostTailBytes = 1 << 20;

std::string bytes_of(const std::string& name, std::uint64_t offset, std::uint64_t count) {
  std::ifstream file(name, std::ios::binary);
  std::string bytes(count, '\0');
  file.seekg(static_cast<std::streamoff>(offset));
  bytes.resize(file.read(bytes.data(), static_cast<std::streamsize>(count)).gcount());
  return bytes;
}

std::uint64_t size_if_file(const std::string& name) {
  const std::optional<FileStamp> stamp = stamp_of(name);
  return stamp && stamp->is_file() ? stamp->size : 0;
}

}  // namespace

// A cached one has the interpreter's tag in its name, wherever it lies.
bool is_bytecode_without_source(const std::string& name) {
  return name.ends_with(".pyc") && name.find("__pycache__/") == name.npos &&
         name.find(".cpython-") == name.npos;
}

bool is_unchecked_bytecode(const std::string& name) {
  constexpr std::uint64_t kFlagsOffset = 4;
  return name.ends_with(".pyc") && size_if_file(name) > 0 &&
         bytes_of(name, kFlagsOffset, 1) == "\1";
}

// By the table of contents at its end.
bool is_zip_with_modules(const std::string& name) {
  constexpr std::string_view kEntry = "PK\1\2";
  constexpr std::size_t kLengthOffset = 28;
  constexpr std::size_t kNameOffset = 46;
  const std::uint64_t size =
      name.ends_with(".zip") || name.ends_with(".whl") ? size_if_file(name) : 0;
  if (size == 0) return false;
  const std::uint64_t count = std::min(size, kMostTailBytes);
  const std::string tail = bytes_of(name, size - count, count);
  for (std::size_t at = tail.find(kEntry); at != tail.npos && at + kNameOffset < tail.size();
       at = tail.find(kEntry, at + 1)) {
    const auto byte = [&](std::size_t offset) {
      return static_cast<unsigned char>(tail[at + offset]);
    };
    const std::string entry =
        tail.substr(at + kNameOffset, byte(kLengthOffset) + 256 * byte(kLengthOffset + 1));
    if (entry.ends_with(".py") || entry.ends_with(".pyc")) return true;
  }
  return false;
}

}  // namespace polder::inputs
