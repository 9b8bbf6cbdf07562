#include "mpi/core/collectives.hpp"

using namespace polder::mpi;

namespace {

// A buffer for each rank. Only a rank that uses them may look at their arguments.
using Blocks = std::function<Buffer(int rank)>;

Blocks even(const void* address, MPI_Aint count, MPI_Datatype type) {
  return [=](int rank) { return Buffer(address, 0, type).part(rank * count, count); };
}

Blocks uneven(const void* address, const int* counts, const int* starts, MPI_Datatype type) {
  return [=](int rank) { return Buffer(address, 0, type).part(starts[rank], counts[rank]); };
}

Blocks mixed(const void* address, const int* counts, const int* offsets,
             const MPI_Datatype* types) {
  return [=](int rank) {
    return Buffer(static_cast<const char*>(address) + offsets[rank], counts[rank], types[rank]);
  };
}

std::optional<Buffer> unless_in_place(const void* address, int count, MPI_Datatype type) {
  return address == MPI_IN_PLACE ? std::nullopt : std::optional(Buffer(address, count, type));
}

void gather(const std::optional<Buffer>& own, const Blocks& all, int root, MPI_Comm comm) {
  const Communicator& in = communicators()[comm];
  Stage stage(in);
  if (own) stage.send(in.checked_rank(root), *own);
  for (int rank = 0; in.rank == root && rank < in.size(); ++rank) {
    if (own || rank != root) stage.receive(rank, all(rank));
  }
  stage.finish();
}

void scatter(const Blocks& all, const std::optional<Buffer>& own, int root, MPI_Comm comm) {
  const Communicator& in = communicators()[comm];
  Stage stage(in);
  for (int rank = 0; in.rank == root && rank < in.size(); ++rank) {
    if (own || rank != root) stage.send(rank, all(rank));
  }
  if (own) stage.receive(in.checked_rank(root), *own);
  stage.finish();
}

void gather_to_all(const std::optional<Buffer>& own, const Blocks& all, MPI_Comm comm) {
  const Communicator& in = communicators()[comm];
  std::vector<Buffer> blocks;
  for (int rank = 0; rank < in.size(); ++rank) blocks.push_back(all(rank));
  if (own) blocks[in.rank].unpack(own->packed());
  all_gather(in, blocks);
}

void all_to_all(const void* sendbuf, const Blocks& sent, const Blocks& received, MPI_Comm comm) {
  const Communicator& in = communicators()[comm];
  const Blocks& outgoing = sendbuf == MPI_IN_PLACE ? received : sent;
  Stage stage(in);
  for (int rank = 0; rank < in.size(); ++rank) {
    if (const Buffer block = outgoing(rank); block.size() > 0) stage.send(rank, block);
    if (const Buffer block = received(rank); block.size() > 0) stage.receive(rank, block);
  }
  stage.finish();
}

}  // namespace

int MPI_Barrier(MPI_Comm comm) {
  const Call call;
  barrier(communicators()[comm]);
  return MPI_SUCCESS;
}

int MPI_Bcast(void* buffer, int count, MPI_Datatype datatype, int root, MPI_Comm comm) {
  const Call call;
  broadcast(communicators()[comm], {buffer, count, datatype}, root);
  return MPI_SUCCESS;
}

int MPI_Gather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
               int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm) {
  const Call call;
  gather(unless_in_place(sendbuf, sendcount, sendtype), even(recvbuf, recvcount, recvtype), root,
         comm);
  return MPI_SUCCESS;
}

int MPI_Gatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root,
                MPI_Comm comm) {
  const Call call;
  gather(unless_in_place(sendbuf, sendcount, sendtype),
         uneven(recvbuf, recvcounts, displs, recvtype), root, comm);
  return MPI_SUCCESS;
}

int MPI_Scatter(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm) {
  const Call call;
  scatter(even(sendbuf, sendcount, sendtype), unless_in_place(recvbuf, recvcount, recvtype), root,
          comm);
  return MPI_SUCCESS;
}

int MPI_Scatterv(const void* sendbuf, const int sendcounts[], const int displs[],
                 MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype,
                 int root, MPI_Comm comm) {
  const Call call;
  scatter(uneven(sendbuf, sendcounts, displs, sendtype),
          unless_in_place(recvbuf, recvcount, recvtype), root, comm);
  return MPI_SUCCESS;
}

int MPI_Allgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                  int recvcount, MPI_Datatype recvtype, MPI_Comm comm) {
  const Call call;
  gather_to_all(unless_in_place(sendbuf, sendcount, sendtype), even(recvbuf, recvcount, recvtype),
                comm);
  return MPI_SUCCESS;
}

int MPI_Allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                   const int recvcounts[], const int displs[], MPI_Datatype recvtype,
                   MPI_Comm comm) {
  const Call call;
  gather_to_all(unless_in_place(sendbuf, sendcount, sendtype),
                uneven(recvbuf, recvcounts, displs, recvtype), comm);
  return MPI_SUCCESS;
}

int MPI_Alltoall(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf,
                 int recvcount, MPI_Datatype recvtype, MPI_Comm comm) {
  const Call call;
  all_to_all(sendbuf, even(sendbuf, sendcount, sendtype), even(recvbuf, recvcount, recvtype), comm);
  return MPI_SUCCESS;
}

int MPI_Alltoallv(const void* sendbuf, const int sendcounts[], const int sdispls[],
                  MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
                  MPI_Datatype recvtype, MPI_Comm comm) {
  const Call call;
  all_to_all(sendbuf, uneven(sendbuf, sendcounts, sdispls, sendtype),
             uneven(recvbuf, recvcounts, rdispls, recvtype), comm);
  return MPI_SUCCESS;
}

int MPI_Alltoallw(const void* sendbuf, const int sendcounts[], const int sdispls[],
                  const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
                  const int rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm) {
  const Call call;
  all_to_all(sendbuf, mixed(sendbuf, sendcounts, sdispls, sendtypes),
             mixed(recvbuf, recvcounts, rdispls, recvtypes), comm);
  return MPI_SUCCESS;
}
