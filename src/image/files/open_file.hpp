// What a descriptor of the program in an image stands for. A save holds all but the last two.
#pragma once

#include <fcntl.h>

#include <optional>

#include "image/files/real_file.hpp"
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

struct OpenFile {
  enum class Kind : std::uint8_t {
    kNamed,     // a file, a folder or a device
    kNameless,  // `content` is all there is of it
    kInput,     // until it is first read, and becomes nameless
    kOutput,
    kError,
    kNull,
  };

  Kind kind{};
  std::string path;  // from the folder in which the worker starts, unless it is absolute
  int flags = 0;
  std::uint64_t position = 0;
  std::uint64_t size_at_opening = 0;
  ImageBuffer content;  // of a folder, its entries as getdents64 gives them
  std::optional<Beginning> beginning;
  Descriptor real;                // for reading, and opened when it is first needed
  std::optional<bool> is_of_job;  // as this process has found out
  POLDER_FIELDS(kind, path, flags, position, size_at_opening, content, beginning)

  bool reads() const { return (flags & O_ACCMODE) != O_WRONLY; }
  bool writes() const { return (flags & O_ACCMODE) != O_RDONLY; }
  bool is_stream() const {
    return kind == Kind::kInput || kind == Kind::kOutput || kind == Kind::kError;
  }
};

}  // namespace polder::image
