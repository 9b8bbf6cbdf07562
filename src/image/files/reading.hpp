// Reads from the disk. A replay gets the same bytes, or the job fails and names the file.
#pragma once

#include "image/files/file_nodes.hpp"
#include "image/job/observed_log.hpp"

namespace polder::image {

// `is_own` says that the rank itself has changed the file.
class FileReader {
 public:
  FileReader(ObservedLog& log, AddressSpace& memory, Notebooks& books, WrittenFiles& written,
             FileNodes& nodes)
      : log_(log), memory_(memory), books_(books), written_(written), nodes_(nodes) {}

  long read(FileNode& file, bool is_own, std::uint64_t offset, std::span<char> room);
  FileStatus status(FileNode& file, bool is_own);  // of what is read. This is not observed
  bool is_as_read(FileNode& file, bool is_own);    // nor is this
  void end_superstep();
  // Lets a new process tell whether it opens the same file.
  void prepare_save(FileNode& file, bool is_own);

  POLDER_FIELDS(seen_, places_, repeated_)

 private:
  const Descriptor& source(FileNode& file, bool is_own);
  bool read_again(FileNode& file, const Excerpt& excerpt, std::span<char> room);
  void note_kept(std::uint64_t digest, std::string_view bytes);

  ObservedLog& log_;
  AddressSpace& memory_;
  Notebooks& books_;
  WrittenFiles& written_;
  FileNodes& nodes_;
  // Bytes that are kept for a second time go into the image, and are then observed by their digest.
  std::set<std::uint64_t> seen_;
  std::map<std::uint64_t, std::string> due_;  // in this superstep, in whatever order threads read
  std::map<std::uint64_t, std::uint64_t> places_;  // in repeated_
  ImageBuffer repeated_;
};

}  // namespace polder::image
