#include "image/files/undo_note.hpp"

#include <fcntl.h>

#include <random>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "os/files/files.hpp"

namespace polder::image {
namespace {

std::string sealed(const UndoNote& note) {
  const std::string bytes = encode(note).header;
  return encode(std::pair(bytes, digest_of(bytes_in(bytes)))).header;
}

}  // namespace

std::uint64_t draw_identity() {
  static std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

UndoNotes read_notes(const std::string& path) {
  UndoNotes all;
  if (!status_of(path).exists()) return all;
  const std::string bytes = read_file(path);
  try {
    Decoder in(bytes, {});
    in(all.identity);
    while (!in.at_end()) {
      std::pair<std::string, Digest> next;
      in(next);
      if (digest_of(bytes_in(next.first)) != next.second) break;
      all.notes.push_back(decode<UndoNote>(next.first));
    }
  } catch (const Malformed&) {
    return all;
  }
  return all;
}

void write_notes(const std::string& path, const UndoNotes& all) {
  std::string bytes = encode(all.identity).header;
  for (const UndoNote& note : all.notes) bytes += sealed(note);
  write_durably(path, bytes);
}

void append_note(const std::string& path, const UndoNote& note) {
  const Descriptor file(checked(::open(path.c_str(), O_WRONLY | O_CLOEXEC), path));
  checked(write_at(file, ::lseek(file.get(), 0, SEEK_END), sealed(note)), "cannot write " + path);
  checked(::fdatasync(file.get()), "cannot write " + path);
}

}  // namespace polder::image
