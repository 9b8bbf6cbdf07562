// The system calls on files that an image supports.
#pragma once

#include "image/files/descriptors.hpp"
#include "image/machine/threads.hpp"

namespace polder::image {

class FileCalls {
 public:
  FileCalls(Descriptors& files, FileSystem& disk, std::string program)
      : files_(files), disk_(disk), program_(std::move(program)) {}

  // None if it is no such call.
  std::optional<long> serve(const SystemCall& call);

 private:
  std::optional<long> serve_by_descriptor(const SystemCall& call);
  std::optional<long> serve_by_path(const SystemCall& call);
  long truncate(const std::string& path, std::int64_t size);
  long control(int descriptor, int command, int argument);
  long status(int folder, const char* path, struct stat& out, int flags);
  long read_link(const std::string& path, std::span<char> room);
  long current_folder(std::span<char> room);

  Descriptors& files_;
  FileSystem& disk_;
  std::string program_;
};

}  // namespace polder::image
