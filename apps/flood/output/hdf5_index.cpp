#include "output/hdf5_index.hpp"

#include <bit>
#include <cstring>
#include <numeric>
#include <stdexcept>

namespace flood {
namespace {

static_assert(std::endian::native == std::endian::little);

// An index is a B-tree of version 1. A node has a head, and then keys and children in turn.
constexpr std::string_view kSignature{"TREE\1"};
constexpr std::size_t kHeadBytes = 24;
constexpr std::size_t kMostChildren = 64;
constexpr std::uint64_t kNoAddress = ~std::uint64_t{0};

std::size_t key_bytes(std::size_t dimensions) { return 8 + 8 * (dimensions + 1); }

std::size_t node_bytes(const ChunkGrid& grid) {
  return kHeadBytes + (kMostChildren + 1) * key_bytes(grid.sides.size()) + kMostChildren * 8;
}

template <class Number>
std::string bytes_of(std::type_identity_t<Number> number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

template <class Number>
Number number_at(std::string_view bytes, std::size_t at) {
  Number number = 0;
  bytes.substr(at).copy(reinterpret_cast<char*>(&number), sizeof number);
  return number;
}

std::string head_of(int level, std::size_t children, std::uint64_t left, std::uint64_t right) {
  return std::string(kSignature) + bytes_of<std::uint8_t>(level) +
         bytes_of<std::uint16_t>(children) + bytes_of<std::uint64_t>(left) +
         bytes_of<std::uint64_t>(right);
}

// A chunk's size, the filters that it skips, and its first cell. There is one beyond the last, too.
std::string key_of(const ChunkGrid& grid, std::span<const TilePlace> chunks, std::size_t chunk) {
  std::string key = bytes_of<std::uint32_t>(chunk < chunks.size() ? chunks[chunk].size : 0) +
                    bytes_of<std::uint32_t>(0);
  std::size_t within = chunks.size();
  for (std::size_t dimension = 0; dimension < grid.sides.size(); ++dimension) {
    within /= grid.counts[dimension];
    key += bytes_of<std::uint64_t>(chunk / within * grid.sides[dimension]);
    chunk %= within;
  }
  return key + bytes_of<std::uint64_t>(0);
}

// Jenkins's lookup3, which the format prescribes.
std::uint32_t checksum_of(std::string bytes) {
  std::array<std::uint32_t, 3> words;
  words.fill(0xdeadbeef + bytes.size());
  bytes.resize((bytes.size() + 11) / 12 * 12);
  for (std::size_t at = 0; at < bytes.size(); at += 12) {
    for (std::size_t turn = 0; const int bits : {4, 6, 8, 16, 19, 4}) {
      if (at == 0) break;
      std::uint32_t& before = words[(turn + 2) % 3];
      words[turn % 3] = (words[turn % 3] - before) ^ std::rotl(before, bits);
      before += words[++turn % 3];
    }
    for (std::size_t word = 0; word < 3; ++word)
      words[word] += number_at<std::uint32_t>(bytes, at + 4 * word);
  }
  for (std::size_t turn = 1; const int bits : {14, 11, 25, 16, 4, 14, 24}) {
    const std::uint32_t before = words[turn++ % 3];
    words[turn % 3] = (words[turn % 3] ^ before) - std::rotl(before, bits);
  }
  return words[2];
}

}  // namespace

std::size_t ChunkGrid::size() const {
  return std::reduce(counts.begin(), counts.end(), Index{1}, std::multiplies());
}

std::vector<Hdf5Header::Array> Hdf5Header::arrays(std::size_t dimensions) const {
  const std::string head = head_of(0, 1, kNoAddress, kNoAddress);
  std::vector<Array> found;
  for (auto root = file_.find(head); root != std::string::npos; root = file_.find(head, root + 1)) {
    const std::size_t key = root + kHeadBytes;
    found.push_back(
        {root, file_.substr(number_at<std::uint64_t>(file_, key + key_bytes(dimensions)),
                            number_at<std::uint32_t>(file_, key))});
  }
  return found;
}

// Level by level from the leaves. The root stays where the library has put it.
void Hdf5Header::set_chunks(const Array& array, const ChunkGrid& grid,
                            std::span<const TilePlace> chunks) {
  std::vector<std::uint64_t> children;
  for (const TilePlace& chunk : chunks) {
    children.push_back(chunk.offset);
    end_ = std::max(end_, chunk.offset + chunk.size);
  }
  const std::size_t size = node_bytes(grid);
  std::size_t chunks_of_child = 1;
  for (int level = 0; level == 0 || children.size() > 1; ++level) {
    std::vector<std::uint64_t> nodes;
    for (std::size_t first = 0; first < children.size(); first += kMostChildren) {
      const std::size_t end = std::min(first + kMostChildren, children.size());
      const std::uint64_t at = children.size() <= kMostChildren ? array.root : file_.size();
      std::string node = head_of(level, end - first, first > 0 ? at - size : kNoAddress,
                                 end < children.size() ? at + size : kNoAddress);
      for (std::size_t child = first; child < end; ++child)
        node += key_of(grid, chunks, child * chunks_of_child) +
                bytes_of<std::uint64_t>(children[child]);
      node += key_of(grid, chunks, std::min(end * chunks_of_child, chunks.size()));
      node.resize(size);
      file_.replace(at, size, node);
      nodes.push_back(at);
    }
    children = std::move(nodes);
    chunks_of_child *= kMostChildren;
  }
}

std::uint64_t Hdf5Header::index_room(const ChunkGrid& grid) {
  std::size_t nodes = 0;
  for (std::size_t children = grid.size(); children > kMostChildren; nodes += children)
    children = (children + kMostChildren - 1) / kMostChildren;
  return nodes * node_bytes(grid);
}

// The superblock says where the file ends.
std::string Hdf5Header::bytes() const {
  constexpr std::size_t kVersionAt = 8;
  constexpr std::size_t kEndAt = 28;
  constexpr std::size_t kChecksumAt = 44;
  if (file_[kVersionAt] != 2) throw std::logic_error("netCDF wrote an unknown kind of superblock");
  std::string file = file_;
  file.replace(kEndAt, 8, bytes_of<std::uint64_t>(end_));
  file.replace(kChecksumAt, 4, bytes_of<std::uint32_t>(checksum_of(file.substr(0, kChecksumAt))));
  return file;
}

}  // namespace flood
