#include "mpi/core/request.hpp"

namespace polder::mpi {

Handles<Request>& requests() {
  static auto& requests = immortal(Handles<Request>(0x5000000, "request"));
  return requests;
}

Receiving nothing_to_receive() {
  static auto& done = immortal(std::make_shared<Receive>(Receive{.is_done = true}));
  return done;
}

void describe(const Envelope& envelope, MPI_Status* status, bool is_cancelled) {
  if (status == nullptr) return;
  *status = {envelope.source, envelope.tag, status->MPI_ERROR, is_cancelled};
  status->size[0] = envelope.size;
  status->size[1] = envelope.size >> 32;
}

void await(const Receiving& receive, MPI_Status* status) {
  post().wait_until([&] { return receive->is_done; });
  describe(receive->envelope, status, receive->is_cancelled);
}

std::uint64_t size_in(const MPI_Status& status) {
  return std::uint64_t{status.size[1]} << 32 | status.size[0];
}

}  // namespace polder::mpi
