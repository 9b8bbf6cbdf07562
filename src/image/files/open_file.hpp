// What a descriptor of the program in an image stands for.
#pragma once

#include <fcntl.h>

#include <optional>

#include "image/files/note.hpp"
#include "image/machine/image_buffer.hpp"
#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder::image {

// The start of a file that is open for reading, as a save found it.
struct Beginning {
  std::uint64_t file_size = 0;
  Digest digest{};
  POLDER_FIELDS(file_size, digest)
};

// Bytes that the program has read.
struct Excerpt {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t digest = 0;
  POLDER_FIELDS(offset, size, digest)
};

// A file, folder or device that the rank has open, however often and by whatever names.
struct FileNode {
  // These are the same in every replay.
  std::uint64_t number = 0;  // which the program takes for its inode
  std::string path;  // as last observed. From the worker's starting folder, unless it is absolute
  int users = 0;     // open files and mappings
  int openings = 0;  // the open files among them,
  int writers = 0;   // and those that can write
  bool is_read = false;
  bool is_written = false;     // it has a writer, or held changes
  bool has_lost_name = false;  // so `path` is not its own
  bool is_leaving = false;     // its only name is about to go, and `content` has been read
  bool is_in_image = false;    // `content` and `mode` are all there is of it
  ImageBuffer content;
  mode_t mode = 0;
  std::uint64_t size_at_opening = 0;

  // By these a new process finds the file again, or makes sure of one in its place.
  std::uint64_t identity = 0;  // see identity_of
  std::string name_at_save;    // if that was not `path`
  std::uint64_t run = 0;       // in which it last had its name,
  Moment seen;                 // and when
  std::optional<Beginning> beginning;
  std::vector<Excerpt> replayed;
  POLDER_FIELDS(number, path, users, openings, writers, is_read, is_written, has_lost_name,
                is_leaving, is_in_image, content, mode, size_at_opening, identity, name_at_save,
                run, seen, beginning, replayed)

  const std::string& last_name() const { return name_at_save.empty() ? path : name_at_save; }

  // The rest is this process's own.
  std::optional<FileStatus> held;  // that it will have, if changes of it are held
  bool is_due = false;             // a held change creates it
  bool is_unsaved = false;         // it was opened after the last save
  Descriptor real;
  bool is_here = false;  // this disk has been given what the rank had written

  // For reading.cpp.
  struct Sources {
    bool are_checked = false;
    std::optional<bool> is_of_job;
    Descriptor copy;                // the agent's, of an input
    std::int64_t original_ns = 0;   // the copy serves while the file itself has this time
    std::int64_t beginning_ns = 0;  // the file's time when `beginning` was taken
    Descriptor of_replay;
    std::vector<Note> notes;  // that lead to what it held earlier, the last first
  } sources;
};

struct OpenFile {
  enum class Kind : std::uint8_t {
    kFile,
    kInput = 2,  // until it is first read
    kOutput,
    kError,
    kNull,
  };

  Kind kind{};
  std::uint64_t node = 0;
  int flags = 0;
  std::uint64_t position = 0;
  ImageBuffer entries;  // of a folder, as getdents64 gives them
  POLDER_FIELDS(kind, node, flags, position, entries)

  bool reads() const { return (flags & O_ACCMODE) != O_WRONLY; }
  bool writes() const { return (flags & O_ACCMODE) != O_RDONLY; }
  bool is_stream() const {
    return kind == Kind::kInput || kind == Kind::kOutput || kind == Kind::kError;
  }
};

}  // namespace polder::image
