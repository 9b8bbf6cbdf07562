// The open files of the program in an image. Its descriptors are not the host's.
#pragma once

#include "image/files/mapped_files.hpp"
#include "image/files/standard_streams.hpp"

namespace polder::image {

// A system call throws this to fail with an error of Linux.
struct CallFails {
  int error = 0;
};

inline bool must_be_folder(std::string_view path) {
  return path.ends_with('/') || path.ends_with("/.");
}

// Calls that return `long` answer as Linux does.
class Descriptors {
 public:
  Descriptors(FileSystem& disk, MappedFiles& mapped, StandardStreams& streams, ObservedLog& log,
              AddressSpace& memory);

  OpenFile& operator[](int descriptor);
  FileNode& node_of(const OpenFile& file) { return disk_.nodes().all().at(file.node); }
  std::string present_path(int descriptor);

  // The one spelling of a path that starts at `folder`, which may be AT_FDCWD.
  std::string resolve(int folder, const char* path);
  long change_folder(const std::string& path);

  long open(const std::string& path, int flags, mode_t mode);
  long close(int descriptor);
  long duplicate(int descriptor, int lowest);
  long duplicate_onto(int descriptor, int target);

  // Without an offset, they use and move the file's position.
  long read(int descriptor, std::span<char> room, std::optional<std::uint64_t> offset = {});
  long write(int descriptor, std::string_view bytes, std::optional<std::uint64_t> offset = {});
  long read_folder(int descriptor, std::span<char> room);
  long seek(int descriptor, std::int64_t offset, int whence);
  long resize(int descriptor, std::uint64_t size);
  long sync(int descriptor);
  FileStatus status(int descriptor);

  long rename(const std::string& from, const std::string& to);

  POLDER_FIELDS(files_, numbers_, folder_)
  void read_save_of_0_4(Decoder& in);

 private:
  OpenFile& file_of(int descriptor);  // without a turn
  long add(OpenFile file);
  long add_special(OpenFile::Kind kind, const std::string& path, int flags);
  long foresee_failure(const std::string& path, const FileStatus& status, const OpenFile& file);

  FileSystem& disk_;
  MappedFiles& mapped_;
  StandardStreams& streams_;
  ObservedLog& log_;
  AddressSpace& memory_;
  std::map<int, OpenFile> files_;
  std::map<int, int> numbers_;  // of files, by descriptor
  std::string folder_ = ".";
};

}  // namespace polder::image
