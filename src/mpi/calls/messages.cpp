#include "mpi/core/request.hpp"

using namespace polder::mpi;

namespace {

// Every send is buffered, so this is only handed back.
std::pair<void*, int> attached_buffer;

int checked_tag(int tag) {
  if (tag < 0) fail("the tag %d is negative", tag);
  return tag;
}

int wanted_tag(int tag) { return tag == MPI_ANY_TAG ? tag : checked_tag(tag); }

Receiving receive(const Buffer& buffer, int source, int tag, MPI_Comm comm) {
  return post().receive(communicators()[comm], source, wanted_tag(tag), buffer);
}

Receiving send_with_receipt(const Buffer& buffer, int dest, int tag, MPI_Comm comm) {
  return post().send_with_receipt(communicators()[comm], dest, checked_tag(tag), buffer);
}

}  // namespace

int MPI_Send(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  const Call call;
  post().send(communicators()[comm], dest, checked_tag(tag), {buf, count, datatype});
  return MPI_SUCCESS;
}

int MPI_Ssend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  const Call call;
  await(send_with_receipt({buf, count, datatype}, dest, tag, comm), nullptr);
  return MPI_SUCCESS;
}

int MPI_Bsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  const Call call;
  MPI_Send(buf, count, datatype, dest, tag, comm);
  return MPI_SUCCESS;
}

int MPI_Rsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm) {
  const Call call;
  MPI_Send(buf, count, datatype, dest, tag, comm);
  return MPI_SUCCESS;
}

int MPI_Isend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
              MPI_Request* request) {
  const Call call;
  MPI_Send(buf, count, datatype, dest, tag, comm);
  *request = requests().add({nothing_to_receive()});
  return MPI_SUCCESS;
}

int MPI_Issend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
               MPI_Request* request) {
  const Call call;
  *request = requests().add({send_with_receipt({buf, count, datatype}, dest, tag, comm)});
  return MPI_SUCCESS;
}

int MPI_Ibsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
               MPI_Request* request) {
  const Call call;
  MPI_Isend(buf, count, datatype, dest, tag, comm, request);
  return MPI_SUCCESS;
}

int MPI_Irsend(const void* buf, int count, MPI_Datatype datatype, int dest, int tag, MPI_Comm comm,
               MPI_Request* request) {
  const Call call;
  MPI_Isend(buf, count, datatype, dest, tag, comm, request);
  return MPI_SUCCESS;
}

int MPI_Send_init(const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
                  MPI_Comm comm, MPI_Request* request) {
  const Call call;
  const auto start = [=, in = communicators().shared(comm), buffer = Buffer(buf, count, datatype)] {
    post().send(*in, dest, checked_tag(tag), buffer);
    return nothing_to_receive();
  };
  *request = requests().add({.start = start});
  return MPI_SUCCESS;
}

int MPI_Recv(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
             MPI_Status* status) {
  const Call call;
  await(receive({buf, count, datatype}, source, tag, comm), status);
  return MPI_SUCCESS;
}

int MPI_Irecv(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
              MPI_Request* request) {
  const Call call;
  *request = requests().add({receive({buf, count, datatype}, source, tag, comm)});
  return MPI_SUCCESS;
}

int MPI_Recv_init(void* buf, int count, MPI_Datatype datatype, int source, int tag, MPI_Comm comm,
                  MPI_Request* request) {
  const Call call;
  const auto start = [=, in = communicators().shared(comm), buffer = Buffer(buf, count, datatype)] {
    return post().receive(*in, source, wanted_tag(tag), buffer);
  };
  *request = requests().add({.start = start});
  return MPI_SUCCESS;
}

int MPI_Sendrecv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, int dest, int sendtag,
                 void* recvbuf, int recvcount, MPI_Datatype recvtype, int source, int recvtag,
                 MPI_Comm comm, MPI_Status* status) {
  const Call call;
  MPI_Send(sendbuf, sendcount, sendtype, dest, sendtag, comm);
  // A rank at the edge of a shift keeps in step with the others.
  if (source == MPI_PROC_NULL) post().pass_boundary();
  MPI_Recv(recvbuf, recvcount, recvtype, source, recvtag, comm, status);
  return MPI_SUCCESS;
}

int MPI_Sendrecv_replace(void* buf, int count, MPI_Datatype datatype, int dest, int sendtag,
                         int source, int recvtag, MPI_Comm comm, MPI_Status* status) {
  const Call call;
  MPI_Sendrecv(buf, count, datatype, dest, sendtag, buf, count, datatype, source, recvtag, comm,
               status);
  return MPI_SUCCESS;
}

int MPI_Probe(int source, int tag, MPI_Comm comm, MPI_Status* status) {
  const Call call;
  std::optional<Envelope> found;
  post().wait_until(
      [&] { return found = post().find(communicators()[comm], source, wanted_tag(tag)); });
  describe(*found, status);
  return MPI_SUCCESS;
}

int MPI_Iprobe(int source, int tag, MPI_Comm comm, int* flag, MPI_Status* status) {
  const Call call;
  std::optional<Envelope> found;
  *flag = post().test(
      [&] { return found = post().find(communicators()[comm], source, wanted_tag(tag)); });
  if (found) describe(*found, status);
  return MPI_SUCCESS;
}

int MPI_Get_count(const MPI_Status* status, MPI_Datatype datatype, int* count) {
  const Call call;
  const std::uint64_t unit = std::max<MPI_Aint>(datatypes()[datatype].size, 1);
  *count = size_in(*status) % unit == 0 ? int_or_undefined(size_in(*status) / unit) : MPI_UNDEFINED;
  return MPI_SUCCESS;
}

int MPI_Buffer_attach(void* buffer, int size) {
  const Call call;
  attached_buffer = {buffer, size};
  return MPI_SUCCESS;
}

int MPI_Buffer_detach(void* buffer_addr, int* size) {
  const Call call;
  std::tie(*static_cast<void**>(buffer_addr), *size) = attached_buffer;
  return MPI_SUCCESS;
}
