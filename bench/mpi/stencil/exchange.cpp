#include "mpi/stencil/exchange.hpp"

namespace bench {
namespace {

constexpr int kTag = 1;
constexpr auto kPollGap = std::chrono::microseconds(200);

}  // namespace

void pack(std::span<const Field> fields, const Box& box, float* values) {
  for (const Field& field : fields) {
    for_each_row(box, [&](Index z, Index y) {
      values = std::copy_n(field.at(z, y, box.begin[2]), box.extent(2), values);
    });
  }
}

void unpack(std::span<const Field> fields, const Box& box, const float* values) {
  for (const Field& field : fields) {
    for_each_row(box, [&](Index z, Index y) {
      std::copy_n(values, box.extent(2), field.at(z, y, box.begin[2]));
      values += box.extent(2);
    });
  }
}

Exchange::Exchange(std::span<const Box> blocks, int rank, Index depth, std::size_t field_count) {
  for (int peer = 0; peer < std::ssize(blocks); ++peer) {
    const Box in = blocks[peer] & blocks[rank].grown(depth);
    const Box out = blocks[rank] & blocks[peer].grown(depth);
    if (peer == rank || in.empty()) continue;
    incoming_.push_back({peer, in, std::vector<float>(field_count * in.size())});
    outgoing_.push_back({peer, out, std::vector<float>(field_count * out.size())});
  }
  requests_.resize(incoming_.size() + outgoing_.size(), MPI_REQUEST_NULL);
}

void Exchange::start(std::span<const Field> fields) {
  MPI_Request* request = requests_.data();
  for (Message& message : incoming_) {
    MPI_Irecv(message.values.data(), static_cast<int>(message.values.size()), MPI_FLOAT,
              message.peer, kTag, MPI_COMM_WORLD, request++);
  }
  for (Message& message : outgoing_) {
    MPI_Wait(request, MPI_STATUS_IGNORE);  // the one before, from the same buffer
    pack(fields, message.box, message.values.data());
    MPI_Isend(message.values.data(), static_cast<int>(message.values.size()), MPI_FLOAT,
              message.peer, kTag, MPI_COMM_WORLD, request++);
  }
  in_flight_ = true;
}

void Exchange::poll() {
  if (!in_flight_ || Clock::now() < polled_ + kPollGap) return;
  int done = 0;
  MPI_Testall(static_cast<int>(requests_.size()), requests_.data(), &done, MPI_STATUSES_IGNORE);
  in_flight_ = done == 0;
  polled_ = Clock::now();
}

void Exchange::finish(std::span<const Field> fields,
                      const std::function<void(const Box&)>& arrived) {
  for (std::size_t number = 0; number < incoming_.size(); ++number) {
    MPI_Wait(&requests_[number], MPI_STATUS_IGNORE);
    unpack(fields, incoming_[number].box, incoming_[number].values.data());
    arrived(incoming_[number].box);
  }
}

void Exchange::drain() {
  MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), MPI_STATUSES_IGNORE);
}

}  // namespace bench
