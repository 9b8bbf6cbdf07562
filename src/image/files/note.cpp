#include "image/files/note.hpp"

#include <random>

#include "model/codec.hpp"
#include "model/operations.hpp"

namespace polder::image {
namespace {

struct Seal {
  std::uint64_t size = 0;
  std::uint64_t digest = 0;
};

}  // namespace

std::uint64_t draw_identity() {
  static std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

std::string sealed(const Note& note) {
  const std::string bytes = encode(note).header;
  return std::string(chars_in(core::bytes_of(Seal{bytes.size(), short_digest(bytes)}))) + bytes;
}

std::vector<Note> read_notes(const Descriptor& file) {
  const std::string all = read_at(file, 0, std::max(::lseek(file.get(), 0, SEEK_END), off_t{}));
  std::vector<Note> notes;
  for (std::size_t place = sizeof(std::uint64_t); place + sizeof(Seal) < all.size();) {
    const auto seal = load_unaligned<Seal>(&bytes_in(all)[place]);
    const std::string_view bytes = std::string_view(all).substr(place + sizeof seal, seal.size);
    if (short_digest(bytes) != seal.digest) break;
    notes.emplace_back(decode<Note>(bytes)).place_in_file = place;
    place += sizeof seal + bytes.size();
  }
  return notes;
}

}  // namespace polder::image
