#include "output/tiled_file.hpp"

#include "core/parallel.hpp"
#include "output/staging.hpp"

namespace flood {

void write_tiles(std::size_t parts,
                 const std::function<std::vector<PackedTile>(std::size_t)>& pack) {
  constexpr std::size_t kPartsAtOnce = 128;
  for (std::size_t first = 0; first < parts; first += kPartsAtOnce) {
    std::vector<std::vector<PackedTile>> packed(std::min(kPartsAtOnce, parts - first));
    in_parallel(packed.size(), [&](std::size_t at) { packed[at] = pack(first + at); });
    for (const std::vector<PackedTile>& tiles : packed) {
      for (const auto& [file, number, bytes] : tiles) {
        UnsyncedFiles().write(file->path, bytes, file->end);
        file->places.resize(std::max<Index>(number + 1, std::ssize(file->places)));
        file->places[number] = {file->end, bytes.size()};
        file->end += bytes.size();
      }
    }
  }
}

}  // namespace flood
