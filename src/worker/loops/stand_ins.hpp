// What views show in a reprise. What is written to them is dropped.
//
// Any superstep may turn out to leave its loop, so a tile that it views remembers how it was. If
// the superstep does leave, that becomes a sight: a snapshot that saves hold for as long as the
// record of the exit lives.
#pragma once

#include <map>

#include "worker/arrays/catalog.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

class StandIns {
 public:
  using Describe = std::function<std::vector<Bytes>()>;

  StandIns(Catalog& catalog, LoopStack& loops, Snapshot& save, Allocator& allocator)
      : catalog_(catalog), loops_(loops), save_(save), allocator_(allocator) {}

  // In the first execution. Views that are taken at one `clock` show the same.
  void note_view(SharedArray& array, std::uint64_t clock);
  void note_keepsake(Describe describe);
  void take_sights();  // if the superstep leaves its loop, or before a tile is replaced

  // In a reprise.
  Tile& tile(SharedArray& array);
  std::optional<std::string> keepsake();

  void end_superstep();  // in both

 private:
  using Number = std::uint32_t;  // of a sight

  struct Pending {
    Tile* tile = nullptr;
    std::size_t moment = 0;
    Describe describe;  // in place of those two
  };

  struct Latest {
    std::optional<std::uint64_t> clock;
    Number number = 0;
  };

  Number next_number() const;
  std::optional<Number> replay_number(std::uint64_t source);
  void forget_pending();

  Catalog& catalog_;
  LoopStack& loops_;
  Snapshot& save_;
  Allocator& allocator_;
  std::vector<Pending> pending_;
  std::vector<Latest> latest_;     // by array
  std::optional<bool> has_moved_;  // any array, before the save. It takes a search of all exits

  // By array, sight and the count of changes to layouts.
  std::map<std::tuple<core::ArrayId, std::optional<Number>, std::uint64_t>, Tile> shown_;
};

}  // namespace polder::worker
