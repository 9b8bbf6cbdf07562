// Reads on demand, from this worker's own tile, from its seat's windows, or from what others have
// published.
#pragma once

#include "worker/arrays/remote_read.hpp"
#include "worker/rounds/boundaries.hpp"

namespace polder::worker {

// Its functions throw UsageError.
class Reader {
 public:
  Reader(AgentConnection& agent, Boundaries& boundaries)
      : agent_(agent), boundaries_(boundaries), caches_(agent.shape().depth()) {}

  void gather(SharedArray& array, std::span<const Index> points, std::span<std::byte> out);
  void read_box(SharedArray& array, const Box3& box, std::span<std::byte> out);

 private:
  // A tile that this worker can read by itself, unless `cells` is empty.
  struct Nearby {
    Bytes cells;
    std::optional<Window> window;  // if it is a mate's

    bool held_still() const { return !window || window->still_has(cells); }
    void read(const auto& copy_from) {
      for (copy_from(cells); !held_still(); copy_from(cells)) cells = window->cells();
    }
  };

  // How one read gets an owner's cells. With neither way, the array is newer than the last
  // boundary, and they are zeros.
  struct Source {
    Nearby nearby;
    RemoteRead::Part* remote = nullptr;

    void ask(std::uint64_t offset, std::span<std::byte> out) const;  // unless they are nearby
  };

  // Short stretches of rows, good for as long as their round is the level's last.
  struct Cache {
    Round round{};
    std::map<std::pair<core::ArrayId, std::array<Index, 3>>, std::vector<std::byte>> blocks;
  };

  Level readable_level(SharedArray& array, Rank owner) const;
  void read_one(SharedArray& array, const Point3& point, std::span<std::byte> out);
  Nearby find_nearby(SharedArray& array, Rank owner);
  Source find_source(SharedArray& array, Rank owner, RemoteRead& remote);
  void gather_few(SharedArray& array, std::span<const Index> points, std::span<std::byte> out);
  bool is_remote(SharedArray& array, Rank owner, Level level) const;
  bool try_gather(SharedArray& array, std::span<const Index> points, std::span<std::byte> out);

  AgentConnection& agent_;
  Boundaries& boundaries_;
  std::vector<Cache> caches_;  // by level
};

}  // namespace polder::worker
