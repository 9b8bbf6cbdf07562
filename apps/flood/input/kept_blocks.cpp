#include "input/kept_blocks.hpp"

#include <algorithm>
#include <bit>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

namespace flood {
namespace {

constexpr std::size_t kMostBytes = 64 << 20;

using Key = std::tuple<const KeptBlocks*, Index, Index>;

struct Block {
  Key key;
  std::vector<float> floats;  // if those hold its very bits
  std::vector<double> doubles;

  std::size_t bytes() const {
    return sizeof(float) * floats.size() + sizeof(double) * doubles.size();
  }
};

struct Shelf {
  void drop(const Key& key) {
    const auto place = places.extract(key);
    bytes -= (*place.mapped())->bytes();
    blocks.erase(place.mapped());
  }

  std::mutex mutex;
  std::list<std::shared_ptr<const Block>> blocks;  // the latest first
  std::map<Key, decltype(blocks)::iterator> places;
  std::size_t bytes = 0;
};

Shelf& the_shelf() {
  static Shelf& shelf = *new Shelf();  // a raster may outlive the statics
  return shelf;
}

std::optional<std::vector<float>> as_floats(const std::vector<double>& values) {
  std::vector<float> floats(values.begin(), values.end());
  std::uint64_t differences = 0;
  for (std::size_t at = 0; at < values.size(); ++at)
    differences |=
        std::bit_cast<std::uint64_t>(double{floats[at]}) ^ std::bit_cast<std::uint64_t>(values[at]);
  return differences == 0 ? std::optional(std::move(floats)) : std::nullopt;
}

}  // namespace

KeptBlocks::~KeptBlocks() {
  Shelf& shelf = the_shelf();
  const std::scoped_lock lock(shelf.mutex);
  for (auto at = shelf.places.lower_bound({this, 0, 0});
       at != shelf.places.end() && std::get<0>(at->first) == this;)
    shelf.drop(Key(at++->first));
}

void KeptBlocks::keep(const Window& block, std::vector<double> values) const {
  const Key key{this, block.top, block.left};
  auto floats = as_floats(values);
  auto kept = std::make_shared<const Block>(floats ? Block{key, std::move(*floats)}
                                                   : Block{key, {}, std::move(values)});
  Shelf& shelf = the_shelf();
  const std::scoped_lock lock(shelf.mutex);
  if (shelf.places.contains(key)) return;
  shelf.bytes += kept->bytes();
  shelf.places[key] = shelf.blocks.insert(shelf.blocks.begin(), std::move(kept));
  while (shelf.bytes > kMostBytes && shelf.blocks.size() > 1) shelf.drop(shelf.blocks.back()->key);
}

bool KeptBlocks::copy(const Window& block, const Plane<double>& to) const {
  Shelf& shelf = the_shelf();
  std::unique_lock lock(shelf.mutex);
  const auto place = shelf.places.find({this, block.top, block.left});
  if (place == shelf.places.end()) return false;
  shelf.blocks.splice(shelf.blocks.begin(), shelf.blocks, place->second);
  const std::shared_ptr<const Block> kept = shelf.blocks.front();
  lock.unlock();
  kept->floats.empty() ? copy_overlap(Plane<const double>{kept->doubles.data(), block}, to)
                       : copy_overlap(Plane<const float>{kept->floats.data(), block}, to);
  return true;
}

}  // namespace flood
