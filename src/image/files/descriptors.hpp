// The open files of the program in an image. Its descriptors are not the host's.
#pragma once

#include "image/files/file_system.hpp"
#include "image/files/open_file.hpp"
#include "image/files/standard_streams.hpp"

namespace polder::image {

// A system call throws this to fail with an error of Linux.
struct CallFails {
  int error = 0;
};

// Calls that return `long` answer as Linux does.
class Descriptors {
 public:
  Descriptors(FileSystem& disk, StandardStreams& streams, ObservedLog& log, AddressSpace& memory);

  OpenFile& operator[](int descriptor);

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

  long remove(const std::string& path, int flags);
  long rename(const std::string& from, const std::string& to);

  void prepare_save();

  POLDER_FIELDS(files_, numbers_, folder_)

 private:
  long add(OpenFile file);
  long open_named(OpenFile& file, mode_t mode);
  void take_name(const std::string& path);

  FileSystem& disk_;
  StandardStreams& streams_;
  ObservedLog& log_;
  AddressSpace& memory_;
  std::map<int, OpenFile> files_;
  std::map<int, int> numbers_;  // of files, by descriptor
  std::string folder_ = ".";
};

}  // namespace polder::image
