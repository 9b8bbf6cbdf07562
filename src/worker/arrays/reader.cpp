#include "worker/arrays/reader.hpp"

#include <fmt/core.h>

#include "model/spaces.hpp"
#include "worker/arrays/by_owner.hpp"
#include "worker/rounds/blob_stream.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kCacheBlockBytes = 512;
constexpr std::size_t kMaxCacheBlocks = 16 * 1024;

// A call of memcpy would cost more than most cells.
void copy_cell(const std::byte* from, std::span<std::byte> to) {
  if (to.size() == 8) {
    std::memcpy(to.data(), from, 8);
  } else if (to.size() == 4) {
    std::memcpy(to.data(), from, 4);
  } else {
    std::memcpy(to.data(), from, to.size());
  }
}

// Visits each row of `part` of `box`, with its offset in the owner's tile and its place in `out`.
void for_each_row_of(const TileFormat& format, const Box3& part, const Box3& box,
                     std::span<std::byte> out, auto visit) {
  const auto size = static_cast<std::size_t>(format.element_bytes);
  for_each_row(part, [&](const Point3& first) {
    visit(format.offset(first), out.subspan(ordinal_in(box, first) * size, part.extent(2) * size));
  });
}

}  // namespace

void Reader::gather(SharedArray& array, std::span<const Index> points, std::span<std::byte> out) {
  const std::size_t count = points.size() / array.dimensions();
  array.require_values(out.size(), static_cast<Index>(count));
  if (count == 1) return read_one(array, array.point_at(points), out);
  const std::size_t size = array.element().size;
  Requests requests;
  // A popular cell is asked for once, or its owner would answer most of every machine's reads.
  std::vector<std::pair<const std::byte*, std::span<std::byte>>> repeats;
  do {
    requests.clear();
    repeats.clear();
    ByOwner<Request> by_owner;
    const auto find = [&](Rank owner) -> Request& { return request_to(requests, array, owner); };
    array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t offset) {
      Request& request = by_owner.at(owner, find);
      const auto cell = out.subspan(number * size, size);
      if (!request.nearby.cells.empty()) return copy_cell(&request.nearby.cells[offset], cell);
      const std::vector<ByteSpan>& spans = request.lookup.spans;
      if (spans.empty() || spans.back().offset + spans.back().size != offset + size)
        return ask(request, offset, cell);
      repeats.emplace_back(request.destinations.back().last(size).data(), cell);
    });
  } while (
      !std::ranges::all_of(requests, [](auto& one) { return one.second.nearby.held_still(); }));
  fetch(requests, [] {});
  for (const auto& [first, cell] : repeats) copy_cell(first, cell);
}

void Reader::read_box(SharedArray& array, const Box3& box, std::span<std::byte> out) {
  array.require_inside(box);
  array.require_values(out.size(), box.size());
  Requests requests;
  std::vector<SharedArray::Share> nearby;
  for (const SharedArray::Share& share : array.shares(box)) {
    Request& request = request_to(requests, array, share.owner);
    if (!request.nearby.cells.empty()) {
      nearby.push_back(share);
      continue;
    }
    for_each_row_of(array.format_of(share.owner), share.box, box, out,
                    [&](std::uint64_t offset, auto row) { ask(request, offset, row); });
  }
  fetch(requests, [&] {
    for (const auto& [owner, part] : nearby) {
      requests[owner].nearby.read([&, &owner = owner, &part = part](Bytes cells) {
        for_each_row_of(array.format_of(owner), part, box, out,
                        [&](std::uint64_t offset, auto row) {
                          copy_bytes(cells.subspan(offset, row.size()), row.data());
                        });
      });
    }
  });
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
  if (Nearby nearby = find_nearby(array, owner); !nearby.cells.empty()) {
    return nearby.read([&](Bytes cells) { copy_cell(&cells[format.offset(point)], out); });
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

// A mate that is behind has only to take in a round that this worker has already passed.
Reader::Nearby Reader::find_nearby(SharedArray& array, Rank owner) {
  if (owner == agent_.rank()) return {{array.tile().front(), array.tile().format().bytes}};
  if (agent_.table() == nullptr) return {};
  const std::optional<Window> window = Window::find(*agent_.table(), owner, index(array.id()));
  if (!window) return {};
  agent_.place()->await(window->rounds(), Turn{index(boundaries_.position().levels.back().passed)});
  return {window->cells(), window};
}

Reader::Request& Reader::request_to(Requests& requests, SharedArray& array, Rank owner) {
  const Level level = readable_level(array, owner);
  const auto [entry, is_new] = requests.try_emplace(owner);
  Request& request = entry->second;
  if (!is_new) return request;
  request.lookup.owner = owner;
  request.lookup.level = level;
  request.lookup.round = boundaries_.position()[level].passed;
  request.lookup.space = space_id(SpaceKind::kArray, index(array.id()));
  request.nearby = find_nearby(array, owner);
  request.is_blank = !boundaries_.published(array.id(), level);
  if (request.is_blank && owner != agent_.rank() && array.is_inherited()) {
    throw UsageError(fmt::format(
        "array '{}' is inherited, so others can read it only after a boundary", array.name()));
  }
  return request;
}

void Reader::ask(Request& request, std::uint64_t offset, std::span<std::byte> out) {
  if (request.is_blank) {
    std::memset(out.data(), 0, out.size());
    return;
  }
  Lookup& lookup = request.lookup;
  auto& destinations = request.destinations;
  const bool is_new = destinations.empty();
  request.size += out.size();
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

void Reader::fetch(Requests& requests, const std::function<void()>& meanwhile) {
  std::vector<Lookup> lookups;
  for (auto& [owner, request] : requests) {
    if (!request.destinations.empty()) lookups.push_back(std::move(request.lookup));
  }
  if (lookups.empty()) return meanwhile();
  const Answers answers = agent_.look_up(std::move(lookups), meanwhile);
  AnswerCursor cursor;
  for (const auto& [owner, request] : requests) {
    if (request.destinations.empty()) continue;
    const std::size_t at = cursor.pass(request.size);
    BlobReader reader = Answers::is_short(request.size)
                            ? BlobReader(bytes_in(answers.short_ones).subspan(at, request.size))
                            : BlobReader(answers.long_ones[at]);
    for (const auto destination : request.destinations) reader.read(destination);
  }
}

}  // namespace polder::worker
