#pragma once

#include <functional>

#include "mpi/core/post.hpp"

namespace polder::mpi {

struct Request {
  Receiving active;                  // null for a persistent request that is not started
  std::function<Receiving()> start;  // null unless it is persistent
};

Handles<Request>& requests();

// Stands for a send, which is done as soon as it is made.
Receiving nothing_to_receive();

// These skip MPI_STATUS_IGNORE.
void describe(const Envelope& envelope, MPI_Status* status, bool is_cancelled = false);
void await(const Receiving& receive, MPI_Status* status);

std::uint64_t size_in(const MPI_Status& status);

}  // namespace polder::mpi
