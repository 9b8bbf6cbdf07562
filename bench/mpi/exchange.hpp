#pragma once

#include <mpi.h>

#include <vector>

#include "core/water.hpp"

namespace bench {

// A standing, non-blocking exchange of cells with other ranks, in one message to each.
class OldExchange {
 public:
  OldExchange(MPI_Comm communicator, int tag) : communicator_(communicator), tag_(tag) {}

  // Each side needs the halo of its block, and offers cells. The peer makes the mirrored call.
  void add_peer(int peer, const flood::Window& own_block, const flood::Window& own_offer,
                const flood::Window& peer_block, const flood::Window& peer_offer);

  // Moves only the cells inside `limit`, which must be the same on both sides.
  void start(const flood::Water& water, const flood::Window& limit);
  void finish(const flood::Water& water);

 private:
  using Windows = std::array<flood::Window, flood::Water::kPlaneCount>;

  struct Message {
    int peer;
    Windows windows;
    std::vector<float> values;
  };

  static void add(std::vector<Message>& messages, int peer, const flood::Window& block,
                  const flood::Window& offer);

  // Calls `visit(cells, buffer, count)` for each row of the message, and returns their total size.
  template <class Visit>
  int for_each_row(Message& message, const flood::Water& water, Visit visit) const;

  MPI_Comm communicator_;
  int tag_;
  flood::Window limit_;
  std::vector<Message> incoming_;
  std::vector<Message> outgoing_;
  std::vector<MPI_Request> requests_;
};

}  // namespace bench
