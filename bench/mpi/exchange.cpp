#include "mpi/exchange.hpp"

#include <algorithm>

namespace bench {

using flood::Index;
using flood::Water;
using flood::Window;

void OldExchange::add_peer(int peer, const Window& own_block, const Window& own_offer,
                           const Window& peer_block, const Window& peer_offer) {
  add(incoming_, peer, own_block, peer_offer);
  add(outgoing_, peer, peer_block, own_offer);
}

void OldExchange::add(std::vector<Message>& messages, int peer, const Window& block,
                      const Window& offer) {
  const Window south = flood::with_halo(block);
  Window others = south;
  ++others.top;  // of the outermost row, a step reads only the flow to the south
  const Windows windows{others & offer, others & offer, south & offer};
  if (windows.back().empty()) return;
  messages.push_back({peer, windows, std::vector<float>(windows.size() * windows.back().size())});
}

template <class Visit>
int OldExchange::for_each_row(Message& message, const Water& water, Visit visit) const {
  Index offset = 0;
  for (std::size_t plane = 0; plane < Water::kPlaneCount; ++plane) {
    const Window window = message.windows[plane] & limit_;
    const auto cells = water.planes()[plane];
    for (Index row = window.top; row < window.bottom; ++row, offset += window.columns()) {
      visit(cells.at(row, window.left), message.values.data() + offset, window.columns());
    }
  }
  return static_cast<int>(offset);
}

void OldExchange::start(const Water& water, const Window& limit) {
  limit_ = limit;
  for (Message& message : incoming_) {
    MPI_Irecv(message.values.data(), static_cast<int>(message.values.size()), MPI_FLOAT,
              message.peer, tag_, communicator_, &requests_.emplace_back());
  }
  for (Message& message : outgoing_) {
    const int size = for_each_row(message, water, [](float* cells, float* buffer, Index count) {
      std::copy_n(cells, count, buffer);
    });
    MPI_Isend(message.values.data(), size, MPI_FLOAT, message.peer, tag_, communicator_,
              &requests_.emplace_back());
  }
}

void OldExchange::finish(const Water& water) {
  MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), MPI_STATUSES_IGNORE);
  requests_.clear();
  for (Message& message : incoming_) {
    for_each_row(message, water, [](float* cells, float* buffer, Index count) {
      std::copy_n(buffer, count, cells);
    });
  }
}

}  // namespace bench
