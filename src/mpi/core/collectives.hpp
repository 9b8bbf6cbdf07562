// Collectives on trees of messages. Each level of a tree is one boundary for all members, so they
// leave together, and compute in the same superstep.
#pragma once

#include <span>

#include "mpi/core/operation.hpp"
#include "mpi/core/post.hpp"

namespace polder::mpi {

// One level of a collective.
class Stage {
 public:
  explicit Stage(const Communicator& communicator) : communicator_(communicator) {}

  void send(int rank, const Buffer& buffer) const;
  void receive(int rank, Buffer buffer);  // which the message must fill
  void finish();

 private:
  const Communicator& communicator_;
  std::vector<Receiving> receives_;
};

void barrier(const Communicator& communicator);
void broadcast(const Communicator& communicator, const Buffer& buffer, int root);

// `blocks` has one for each rank, and this rank's own is filled.
void all_gather(const Communicator& communicator, std::span<const Buffer> blocks);

// Values combine in pairs of neighbours, then in pairs of pairs, and so on, whatever their size.
// If there is a root, only its result counts.
std::string reduce(const Communicator& communicator, std::string own, const Combine& combine,
                   std::optional<int> root = {});

// Of this rank and all lower ones.
std::string scan(const Communicator& communicator, std::string own, const Combine& combine);

}  // namespace polder::mpi
