#include <numeric>

#include "mpi/core/collectives.hpp"

using namespace polder::mpi;

namespace {

std::string operand(const void* sendbuf, const void* recvbuf, MPI_Aint count, MPI_Datatype type) {
  return Buffer(sendbuf == MPI_IN_PLACE ? recvbuf : sendbuf, count, type).packed();
}

}  // namespace

int MPI_Reduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
               int root, MPI_Comm comm) {
  const Call call;
  const Communicator& in = communicators()[comm];
  const std::string result =
      reduce(in, operand(sendbuf, recvbuf, count, datatype), combination(op, datatype), root);
  if (in.rank == root) Buffer(recvbuf, count, datatype).unpack(result);
  return MPI_SUCCESS;
}

int MPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                  MPI_Comm comm) {
  const Call call;
  const std::string result = reduce(
      communicators()[comm], operand(sendbuf, recvbuf, count, datatype), combination(op, datatype));
  Buffer(recvbuf, count, datatype).unpack(result);
  return MPI_SUCCESS;
}

int MPI_Reduce_scatter(const void* sendbuf, void* recvbuf, const int recvcounts[],
                       MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  const Call call;
  const Communicator& in = communicators()[comm];
  const auto before = [&](int rank) { return std::accumulate(recvcounts, recvcounts + rank, 0L); };
  const std::string all =
      reduce(in, operand(sendbuf, recvbuf, before(in.size()), datatype), combination(op, datatype));
  const Buffer own(recvbuf, recvcounts[in.rank], datatype);
  own.unpack(
      std::string_view(all).substr(before(in.rank) * datatypes()[datatype].size, own.size()));
  return MPI_SUCCESS;
}

int MPI_Reduce_scatter_block(const void* sendbuf, void* recvbuf, int recvcount,
                             MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  const Call call;
  const std::vector<int> counts(communicators()[comm].size(), recvcount);
  MPI_Reduce_scatter(sendbuf, recvbuf, counts.data(), datatype, op, comm);
  return MPI_SUCCESS;
}

int MPI_Scan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
             MPI_Comm comm) {
  const Call call;
  const std::string result = scan(communicators()[comm], operand(sendbuf, recvbuf, count, datatype),
                                  combination(op, datatype));
  Buffer(recvbuf, count, datatype).unpack(result);
  return MPI_SUCCESS;
}

int MPI_Exscan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
               MPI_Comm comm) {
  const Call call;
  const Communicator& in = communicators()[comm];
  const std::string for_next =
      scan(in, operand(sendbuf, recvbuf, count, datatype), combination(op, datatype));
  Stage stage(in);
  if (in.rank + 1 < in.size()) stage.send(in.rank + 1, Buffer(for_next));
  if (in.rank > 0) stage.receive(in.rank - 1, {recvbuf, count, datatype});
  stage.finish();
  return MPI_SUCCESS;
}

int MPI_Reduce_local(const void* inbuf, void* inoutbuf, int count, MPI_Datatype datatype,
                     MPI_Op op) {
  const Call call;
  const Buffer second(inoutbuf, count, datatype);
  std::string result = second.packed();
  combination(op, datatype)(Buffer(inbuf, count, datatype).packed(), result);
  second.unpack(result);
  return MPI_SUCCESS;
}

// Operands keep the order of their ranks, so every operation may be one that does not commute.
int MPI_Op_create(MPI_User_function* user_fn, int /*commute*/, MPI_Op* op) {
  const Call call;
  *op = operations().add(user_fn);
  return MPI_SUCCESS;
}

int MPI_Op_free(MPI_Op* op) {
  const Call call;
  operations().free(*op);
  return MPI_SUCCESS;
}
