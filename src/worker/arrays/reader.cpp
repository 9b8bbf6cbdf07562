#include "worker/arrays/reader.hpp"

#include <fmt/core.h>

#include "model/spaces.hpp"
#include "worker/arrays/by_owner.hpp"

namespace polder::worker {
namespace {

constexpr std::size_t kFewPoints = 64;
constexpr std::size_t kCacheBlockBytes = 512;
constexpr std::size_t kMaxCacheBlocks = 16 * 1024;

// A call of memcpy would cost more than most cells.
void copy_cell(const std::byte* from, std::byte* to, std::size_t size) {
  if (size == 8) {
    std::memcpy(to, from, 8);
  } else if (size == 4) {
    std::memcpy(to, from, 4);
  } else {
    std::memcpy(to, from, size);
  }
}

// Copies scattered cells in batches, so that their cache misses overlap.
class CellCopier {
 public:
  explicit CellCopier(std::size_t size) : size_(size) {}

  void add(const std::byte* from, std::byte* to) {
    __builtin_prefetch(from);
    waiting_[count_++] = {from, to};
    if (count_ == waiting_.size()) flush();
  }
  void flush() {
    for (const auto& [from, to] : std::span(waiting_).first(std::exchange(count_, 0))) {
      copy_cell(from, to, size_);
    }
  }

 private:
  std::size_t size_;
  std::array<std::pair<const std::byte*, std::byte*>, 64> waiting_;
  std::size_t count_ = 0;
};

}  // namespace

void Reader::gather(SharedArray& array, std::span<const Index> points, std::span<std::byte> out) {
  const std::size_t count = points.size() / array.dimensions();
  array.require_values(out.size(), static_cast<Index>(count));
  if (count == 1) return read_one(array, array.point_at(points), out);
  if (count <= kFewPoints) return gather_few(array, points, out);
  while (!try_gather(array, points, out)) continue;
}

// Whether a read would go through the agent.
bool Reader::is_remote(SharedArray& array, Rank owner, Level level) const {
  return owner != agent_.rank() && boundaries_.published(array.id(), level) &&
         (agent_.table() == nullptr || !Window::find(*agent_.table(), owner, index(array.id())));
}

void Reader::gather_few(SharedArray& array, std::span<const Index> points,
                        std::span<std::byte> out) {
  struct Missing {
    std::size_t number = 0;
    PushedCells::Cell cell;
    std::optional<Round> round;  // if it is remote
  };
  const std::size_t size = array.element().size;
  PushedCells& pushed = boundaries_.pushed_cells();
  std::vector<Missing> missing;
  std::vector<Index> missing_points;
  array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t offset) {
    Missing one{number, {offset, owner, array.id()}};
    if (const Level level = readable_level(array, owner); is_remote(array, owner, level)) {
      one.round = boundaries_.position()[level].passed;
      const Bytes value = pushed.find(one.cell, *one.round);
      if (!value.empty()) return copy_cell(value.data(), &out[number * size], size);
    }
    missing.push_back(one);
    std::ranges::copy(points.subspan(number * array.dimensions(), array.dimensions()),
                      std::back_inserter(missing_points));
  });
  std::vector<std::byte> values(missing.size() * size);
  while (!missing.empty() && !try_gather(array, missing_points, values)) continue;
  for (const std::byte* value = values.data(); const auto& [number, cell, round] : missing) {
    copy_cell(value, &out[number * size], size);
    if (round) pushed.note_value(cell, *round, {value, size});
    value += size;
  }
}

// Returns false if a window moved meanwhile, which each does once in a round at most.
bool Reader::try_gather(SharedArray& array, std::span<const Index> points,
                        std::span<std::byte> out) {
  const std::size_t size = array.element().size;
  RemoteRead remote;
  std::map<Rank, Source> sources;
  ByOwner<Source> by_owner;
  const auto find = [&](Rank owner) -> Source& {
    const auto [entry, is_new] = sources.try_emplace(owner);
    return is_new ? entry->second = find_source(array, owner, remote) : entry->second;
  };
  CellCopier copier(size);
  // A popular cell is asked for once, or its owner would answer most of every machine's reads.
  std::vector<std::pair<const std::byte*, std::byte*>> repeats;
  array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t offset) {
    const Source& source = by_owner.at(owner, find);
    std::byte* const cell = &out[number * size];
    if (!source.nearby.cells.empty()) return copier.add(&source.nearby.cells[offset], cell);
    const std::byte* first = source.remote ? source.remote->find_repeat(offset, size) : nullptr;
    if (first == nullptr) return source.ask(offset, {cell, size});
    repeats.emplace_back(first, cell);
  });
  copier.flush();
  for (const auto& [owner, source] : sources) {
    if (!source.nearby.held_still()) return false;
  }
  remote.fetch(agent_, [] {});
  for (const auto& [first, cell] : repeats) copier.add(first, cell);
  copier.flush();
  return true;
}

void Reader::read_box(SharedArray& array, const Box3& box, std::span<std::byte> out) {
  array.require_inside(box);
  array.require_values(out.size(), box.size());
  const auto for_each_row_of = [&](const SharedArray::Share& share, auto visit) {
    const TileFormat& format = array.format_of(share.owner);
    const std::size_t size = array.element().size;
    for_each_row(share.box, [&](const Point3& first) {
      visit(format.offset(first),
            out.subspan(ordinal_in(box, first) * size, share.box.extent(2) * size));
    });
  };
  RemoteRead remote;
  std::vector<std::pair<SharedArray::Share, Nearby>> nearby;
  for (const SharedArray::Share& share : array.shares(box)) {
    const Source source = find_source(array, share.owner, remote);
    if (source.nearby.cells.empty()) {
      for_each_row_of(share, [&](std::uint64_t offset, auto row) { source.ask(offset, row); });
    } else {
      nearby.emplace_back(share, source.nearby);
    }
  }
  remote.fetch(agent_, [&] {
    for (auto& entry : nearby) {
      entry.second.read([&](Bytes cells) {
        for_each_row_of(entry.first, [&](std::uint64_t offset, auto row) {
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
    return nearby.read(
        [&](Bytes cells) { copy_cell(&cells[format.offset(point)], out.data(), out.size()); });
  }
  Cache& cache = caches_[index(level)];
  const Round round = boundaries_.position()[level].passed;
  if (cache.round != round || cache.blocks.size() >= kMaxCacheBlocks) cache = {round};

  const auto width = static_cast<Index>(std::max<std::size_t>(kCacheBlockBytes / out.size(), 1));
  const Index within = (point[2] - format.tile.begin[2]) % width;
  const Point3 first = minus(point, {0, 0, within});
  std::vector<std::byte>& block = cache.blocks[{array.id(), first.at}];
  if (block.empty()) {
    const PushedCells::Cell cell{format.offset(point), owner, array.id()};
    const Bytes pushed = boundaries_.pushed_cells().find(cell, round);
    if (!pushed.empty()) return copy_cell(pushed.data(), out.data(), out.size());
    const Box3 box = intersection({first, plus(first, {1, 1, width})}, format.tile);
    block.resize(box.size() * out.size());
    read_box(array, box, block);
    if (is_remote(array, owner, level)) {
      boundaries_.pushed_cells().note_value(cell, round,
                                            Bytes(block).subspan(within * out.size(), out.size()));
    }
  }
  std::memcpy(out.data(), &block[within * out.size()], out.size());
}

// A mate that is behind has only to take in a round that this worker has already passed.
Reader::Nearby Reader::find_nearby(SharedArray& array, Rank owner) {
  if (owner == agent_.rank()) return {{array.tile().committed(), array.tile().format().bytes}};
  if (agent_.table() == nullptr) return {};
  const std::optional<Window> window = Window::find(*agent_.table(), owner, index(array.id()));
  if (!window) return {};
  agent_.place()->await(window->rounds(), Turn{index(boundaries_.position().levels.back().passed)});
  return {window->cells(), window};
}

Reader::Source Reader::find_source(SharedArray& array, Rank owner, RemoteRead& remote) {
  const Level level = readable_level(array, owner);
  if (const Nearby nearby = find_nearby(array, owner); !nearby.cells.empty()) return {nearby};
  if (boundaries_.published(array.id(), level)) {
    if (level != agent_.shape().pod_level() || !boundaries_.may_read(array))
      boundaries_.require_published(array.read_kind(), level, array.name());
    return {.remote = &remote.add_part({owner, level, boundaries_.position()[level].passed,
                                        array.published_space(level)})};
  }
  if (!array.is_inherited()) return {};
  throw UsageError(fmt::format(
      "array '{}' is inherited, so others can read it only after a boundary", array.name()));
}

void Reader::Source::ask(std::uint64_t offset, std::span<std::byte> out) const {
  if (remote != nullptr) return remote->add(offset, out);
  std::memset(out.data(), 0, out.size());
}

}  // namespace polder::worker
