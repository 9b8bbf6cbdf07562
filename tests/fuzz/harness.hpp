// What several fuzzers share.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "model/codec.hpp"

namespace polder::fuzz {

inline std::string_view text_of(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// False if `read` throws that. Any other exception is a finding.
template <class Refusal>
bool passes(const auto& read) try {
  read();
  return true;
} catch (const Refusal&) {
  return false;
}

// None once the bytes have run out, or are no such value.
template <class Value>
std::optional<Value> next(Decoder& input) try {
  Value value{};
  return passes<Malformed>([&] { input(value); }) ? std::optional(value) : std::nullopt;
} catch (const cereal::Exception&) {
  return std::nullopt;
}

// For the files of one input.
class Folder {
 public:
  Folder() { create_directories(path_); }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() { remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }

  std::filesystem::path write(const std::filesystem::path& name, std::string_view content) const {
    std::filesystem::path file = path_ / name;
    std::error_code is_a_file;
    create_directories(file.parent_path(), is_a_file);
    std::ofstream(file) << content;
    return file;
  }

 private:
  std::filesystem::path path_ = "/dev/shm/polder-fuzz-" + std::to_string(::getpid());
};

}  // namespace polder::fuzz
