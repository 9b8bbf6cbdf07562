#include <algorithm>
#include <span>

#include "mpi/core/request.hpp"

using namespace polder::mpi;

namespace {

using Requests = std::span<MPI_Request>;

bool is_active(MPI_Request request) {
  return request != MPI_REQUEST_NULL && requests()[request].active;
}

bool is_ready(MPI_Request request) {
  return is_active(request) && requests()[request].active->is_done;
}

bool are_all_over(Requests some) {
  return std::ranges::all_of(some,
                             [](MPI_Request one) { return !is_active(one) || is_ready(one); });
}

bool is_any_over(Requests some) {
  return std::ranges::any_of(some, is_ready) || std::ranges::none_of(some, is_active);
}

MPI_Status* status_at(MPI_Status* statuses, int place) {
  if (statuses == nullptr) return nullptr;
  statuses[place].MPI_ERROR = MPI_SUCCESS;  // only in an empty status, or one of several
  return statuses + place;
}

}  // namespace

int MPI_Start(MPI_Request* request) {
  const Call call;
  Request& persistent = requests()[*request];
  if (persistent.active) fail("the request is active already");
  persistent.active = persistent.start();
  return MPI_SUCCESS;
}

int MPI_Startall(int count, MPI_Request array_of_requests[]) {
  const Call call;
  for (MPI_Request& request : Requests(array_of_requests, count)) MPI_Start(&request);
  return MPI_SUCCESS;
}

int MPI_Wait(MPI_Request* request, MPI_Status* status) {
  const Call call;
  if (!is_active(*request)) return describe({}, status_at(status, 0)), MPI_SUCCESS;
  Request& waiting = requests()[*request];
  await(waiting.active, status);
  waiting.active.reset();
  if (!waiting.start) requests().free(*request);
  return MPI_SUCCESS;
}

int MPI_Waitall(int count, MPI_Request array_of_requests[], MPI_Status* array_of_statuses) {
  const Call call;
  for (int place = 0; place < count; ++place)
    MPI_Wait(&array_of_requests[place], status_at(array_of_statuses, place));
  return MPI_SUCCESS;
}

int MPI_Waitany(int count, MPI_Request array_of_requests[], int* index, MPI_Status* status) {
  const Call call;
  const Requests some(array_of_requests, count);
  post().note_look();
  post().wait_until([&] { return is_any_over(some); });
  const auto ready = std::ranges::find_if(some, is_ready);
  *index = ready != some.end() ? static_cast<int>(ready - some.begin()) : MPI_UNDEFINED;
  MPI_Request none = MPI_REQUEST_NULL;
  return MPI_Wait(ready != some.end() ? &*ready : &none, status);
}

int MPI_Waitsome(int incount, MPI_Request array_of_requests[], int* outcount,
                 int array_of_indices[], MPI_Status* array_of_statuses) {
  const Call call;
  const Requests some(array_of_requests, incount);
  post().note_look();
  post().wait_until([&] { return is_any_over(some); });
  *outcount = std::ranges::any_of(some, is_active) ? 0 : MPI_UNDEFINED;
  for (int place = 0; place < incount; ++place) {
    if (!is_ready(some[place])) continue;
    MPI_Wait(&some[place], status_at(array_of_statuses, *outcount));
    array_of_indices[(*outcount)++] = place;
  }
  return MPI_SUCCESS;
}

int MPI_Test(MPI_Request* request, int* flag, MPI_Status* status) {
  const Call call;
  *flag = post().test([&] { return are_all_over(Requests(request, 1)); });
  if (*flag != 0) MPI_Wait(request, status);
  return MPI_SUCCESS;
}

int MPI_Testall(int count, MPI_Request array_of_requests[], int* flag,
                MPI_Status* array_of_statuses) {
  const Call call;
  *flag = post().test([&] { return are_all_over(Requests(array_of_requests, count)); });
  if (*flag != 0) MPI_Waitall(count, array_of_requests, array_of_statuses);
  return MPI_SUCCESS;
}

int MPI_Testany(int count, MPI_Request array_of_requests[], int* index, int* flag,
                MPI_Status* status) {
  const Call call;
  *index = MPI_UNDEFINED;
  *flag = post().test([&] { return is_any_over(Requests(array_of_requests, count)); });
  if (*flag != 0) MPI_Waitany(count, array_of_requests, index, status);
  return MPI_SUCCESS;
}

int MPI_Testsome(int incount, MPI_Request array_of_requests[], int* outcount,
                 int array_of_indices[], MPI_Status* array_of_statuses) {
  const Call call;
  *outcount = 0;
  if (post().test([&] { return is_any_over(Requests(array_of_requests, incount)); }))
    MPI_Waitsome(incount, array_of_requests, outcount, array_of_indices, array_of_statuses);
  return MPI_SUCCESS;
}

int MPI_Cancel(MPI_Request* request) {
  const Call call;
  if (const Receiving& active = requests()[*request].active;
      active && active->envelope.tag > kFirstReceiptTag)
    post().cancel(active);
  return MPI_SUCCESS;
}

int MPI_Test_cancelled(const MPI_Status* status, int* flag) {
  const Call call;
  *flag = status->is_cancelled;
  return MPI_SUCCESS;
}

int MPI_Request_free(MPI_Request* request) {
  const Call call;
  requests().free(*request);
  return MPI_SUCCESS;
}
