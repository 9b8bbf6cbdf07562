// Reads on demand, from this worker's own tile or from what others have published.
#pragma once

#include "worker/boundaries.hpp"

namespace polder::worker {

// Its functions throw UsageError.
class Reader {
 public:
  Reader(AgentLine& agent, const Boundaries& boundaries)
      : agent_(agent), boundaries_(boundaries), caches_(agent.shape().depth()) {}

  void gather(SharedArray& array, std::span<const Index> points, std::span<std::byte> out);

  // Returns the same bytes as pieces, if they are many and came in this order. Else nothing.
  Blob read_box(SharedArray& array, const Box3& box, std::span<std::byte> out);

 private:
  // What to ask of one owner, and where the answer's bytes belong.
  struct Request {
    Lookup lookup;
    std::vector<std::span<std::byte>> destinations;
  };
  using Requests = std::map<Rank, Request>;

  // Short stretches of rows, good for as long as their round is the level's last.
  struct Cache {
    Round round{};
    std::map<std::pair<core::ArrayId, std::array<Index, 3>>, std::vector<std::byte>> blocks;
  };

  Level readable_level(SharedArray& array, Rank owner) const;
  void read_one(SharedArray& array, const Point3& point, std::span<std::byte> out);
  void request(Requests& requests, SharedArray& array, Rank owner, const Point3& first,
               std::span<std::byte> out);
  Blob fetch(Requests requests, Bytes whole);

  AgentLine& agent_;
  const Boundaries& boundaries_;
  std::vector<Cache> caches_;  // by level
};

}  // namespace polder::worker
