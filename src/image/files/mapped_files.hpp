// The files that the program in an image has mapped. Their bytes are copied in, so that the image
// needs no library on the machines that it comes to. This makes the copies act as mappings do.
#pragma once

#include "image/files/file_system.hpp"

namespace polder::image {

class MappedFiles {
 public:
  MappedFiles(AddressSpace& memory, FileSystem& disk, ObservedLog& log)
      : memory_(memory), disk_(disk), log_(log) {}

  void add(Address begin, std::size_t size, FileNode& file, std::uint64_t offset, bool is_shared);
  void forget(Address begin, std::size_t size);
  void read_again(Address begin, std::size_t size);  // those parts that are of files
  long resize(Address address, std::size_t size, std::size_t new_size);  // any mapping

  // Shared mappings show the rank's own changes at once, and others' once it can have heard of
  // them.
  void note_change(const FileNode& file, std::uint64_t offset, std::uint64_t size);
  void catch_up();

  POLDER_FIELDS(ranges_)

 private:
  struct Range {
    Address end = 0;
    std::uint64_t file = 0;
    std::uint64_t offset = 0;
    bool is_shared = false;
    POLDER_FIELDS(end, file, offset, is_shared)

    FileStatus compared;  // of the file, when this process last found the bytes equal
  };

  FileNode& file_of(const Range& range) { return disk_.nodes().all().at(range.file); }
  void fill(Address start, const Range& range, Address begin, Address end);
  std::vector<std::uint64_t> find_outdated_parts(Address begin, Range& range);

  AddressSpace& memory_;
  FileSystem& disk_;
  ObservedLog& log_;
  std::map<Address, Range> ranges_;  // by their beginnings
};

}  // namespace polder::image
