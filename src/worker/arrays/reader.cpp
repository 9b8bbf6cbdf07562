#include "worker/arrays/reader.hpp"

#include <fmt/core.h>

#include "model/spaces.hpp"
#include "worker/arrays/by_owner.hpp"
#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kCacheBlockBytes = 512;
constexpr std::size_t kMaxCacheBlocks = 16 * 1024;

}  // namespace

void Reader::gather(SharedArray& array, std::span<const Index> points, std::span<std::byte> out) {
  const std::size_t count = points.size() / array.dimensions();
  array.require_values(out.size(), static_cast<Index>(count));
  if (count == 1) return read_one(array, array.point_at(points), out);
  const std::size_t size = array.element().size;
  Requests requests;
  ByOwner<Request> by_owner;
  const auto find = [&](Rank owner) -> Request& { return request_to(requests, array, owner); };
  array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t offset) {
    ask(by_owner.at(owner, find), offset, out.subspan(number * size, size));
  });
  fetch(std::move(requests));
}

void Reader::read_box(SharedArray& array, const Box3& box, std::span<std::byte> out) {
  array.require_inside(box);
  array.require_values(out.size(), box.size());
  const std::size_t size = array.element().size;
  Requests requests;
  for (const SharedArray::Share& share : array.shares(box)) {
    Request& request = request_to(requests, array, share.owner);
    const TileFormat& format = array.format_of(share.owner);
    for_each_row(share.box, [&](const Point3& first) {
      ask(request, format.offset(first),
          out.subspan(ordinal_in(box, first) * size, share.box.extent(2) * size));
    });
  }
  fetch(std::move(requests));
}

Level Reader::readable_level(SharedArray& array, Rank owner) const {
  const Level level = array.access_level(owner);
  if (boundaries_.split(level)) {
    throw UsageError(fmt::format(
        "array '{}' was read from rank {} between arrive() and wait() at level {}. Move the read "
        "before arrive() or after wait()",
        array.name(), index(owner), index(level)));
  }
  return level;
}

// A round trip costs far more than a few bytes, so it brings the cell's neighbours too.
void Reader::read_one(SharedArray& array, const Point3& point, std::span<std::byte> out) {
  const Rank owner = array.owner(point);
  const Level level = readable_level(array, owner);
  const TileFormat& format = array.format_of(owner);
  if (owner == agent_.rank()) {
    std::memcpy(out.data(), array.tile().front() + format.offset(point), out.size());
    return;
  }
  Cache& cache = caches_[index(level)];
  const Round round = boundaries_.position()[level].passed;
  if (cache.round != round || cache.blocks.size() >= kMaxCacheBlocks) cache = {round};

  const auto width = static_cast<Index>(std::max<std::size_t>(kCacheBlockBytes / out.size(), 1));
  const Index within = (point[2] - format.tile.begin[2]) % width;
  const Point3 first = minus(point, {0, 0, within});
  std::vector<std::byte>& block = cache.blocks[{array.id(), first.at}];
  if (block.empty()) {
    const Box3 box = intersection({first, plus(first, {1, 1, width})}, format.tile);
    block.resize(box.size() * out.size());
    read_box(array, box, block);
  }
  std::memcpy(out.data(), &block[within * out.size()], out.size());
}

Reader::Request& Reader::request_to(Requests& requests, SharedArray& array, Rank owner) {
  const Level level = readable_level(array, owner);
  Request& request = requests[owner];
  request.lookup.owner = owner;
  request.lookup.level = level;
  request.lookup.round = boundaries_.position()[level].passed;
  request.lookup.space = space_id(SpaceKind::kArray, index(array.id()));
  if (owner == agent_.rank()) request.own_cells = array.tile().front();
  request.is_blank = !boundaries_.published(array.id(), level);
  if (request.is_blank && request.own_cells == nullptr && array.is_inherited()) {
    throw UsageError(fmt::format(
        "array '{}' is inherited, so others can read it only after a boundary", array.name()));
  }
  return request;
}

void Reader::ask(Request& request, std::uint64_t offset, std::span<std::byte> out) {
  if (request.own_cells != nullptr)
    return copy_bytes({request.own_cells + offset, out.size()}, out.data());
  if (request.is_blank) {
    std::memset(out.data(), 0, out.size());
    return;
  }
  Lookup& lookup = request.lookup;
  auto& destinations = request.destinations;
  const bool is_new = destinations.empty();
  if (!is_new && lookup.spans.back().offset + lookup.spans.back().size == offset) {
    lookup.spans.back().size += out.size();
  } else {
    lookup.spans.push_back({offset, out.size()});
  }
  // Rows that are read in one go can be copied by several threads.
  if (!is_new && std::to_address(destinations.back().end()) == out.data()) {
    destinations.back() = {destinations.back().data(), destinations.back().size() + out.size()};
  } else {
    destinations.push_back(out);
  }
}

void Reader::fetch(Requests requests) {
  std::erase_if(requests, [](const auto& entry) { return entry.second.destinations.empty(); });
  if (requests.empty()) return;
  std::vector<Lookup> lookups;
  for (auto& [owner, request] : requests) lookups.push_back(std::move(request.lookup));
  const std::vector<Blob> answers = agent_.look_up(std::move(lookups));
  auto answer = answers.begin();
  for (const auto& [owner, request] : requests) {
    BlobReader reader(*answer++);
    for (const auto destination : request.destinations) reader.read(destination);
  }
}

}  // namespace polder::worker
