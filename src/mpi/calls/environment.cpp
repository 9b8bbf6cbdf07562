#include <chrono>
#include <climits>
#include <cstdio>

#include "mpi/core/collectives.hpp"

using namespace polder::mpi;

namespace {

bool is_initialized = false;
thread_local bool is_main_thread = false;
bool is_finalized = false;
int thread_level = MPI_THREAD_SINGLE;

}  // namespace

int MPI_Init(int* /*argc*/, char*** /*argv*/) {
  const Call call;
  is_initialized = is_main_thread = true;
  return MPI_SUCCESS;
}

int MPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  *provided = thread_level = std::min(required, MPI_THREAD_SERIALIZED);
  return MPI_Init(argc, argv);
}

int MPI_Initialized(int* flag) {
  const Call call;
  *flag = is_initialized;
  return MPI_SUCCESS;
}

int MPI_Query_thread(int* provided) {
  const Call call;
  *provided = thread_level;
  return MPI_SUCCESS;
}

int MPI_Is_thread_main(int* flag) {
  *flag = is_main_thread;
  return MPI_SUCCESS;
}

int MPI_Finalize() {
  const Call call;
  barrier(communicators()[MPI_COMM_WORLD]);
  ask_host(polder::gate::Request::kFinalize);
  is_finalized = true;
  return MPI_SUCCESS;
}

int MPI_Finalized(int* flag) {
  const Call call;
  *flag = is_finalized;
  return MPI_SUCCESS;
}

int MPI_Abort(MPI_Comm /*comm*/, int errorcode) {
  const Call call;
  fail("the program gave up with the code %d", errorcode);
}

double MPI_Wtime() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double MPI_Wtick() { return 1e-9; }

int MPI_Get_version(int* version, int* subversion) {
  const Call call;
  *version = MPI_VERSION;
  *subversion = MPI_SUBVERSION;
  return MPI_SUCCESS;
}

int MPI_Get_library_version(char* version, int* resultlen) {
  const Call call;
  *resultlen = std::snprintf(version, MPI_MAX_LIBRARY_VERSION_STRING, "Polder");
  return MPI_SUCCESS;
}

// A rank may move at any time, so a program must not take two of them for neighbours on one host.
int MPI_Get_processor_name(char* name, int* resultlen) {
  const Call call;
  *resultlen = std::snprintf(name, MPI_MAX_PROCESSOR_NAME, "polder-%d", board().rank);
  return MPI_SUCCESS;
}

int MPI_Error_string(int errorcode, char* string, int* resultlen) {
  const Call call;
  *resultlen = std::snprintf(string, MPI_MAX_ERROR_STRING, "MPI code %d", errorcode);
  return MPI_SUCCESS;
}

int MPI_Error_class(int errorcode, int* errorclass) {
  const Call call;
  *errorclass = errorcode;
  return MPI_SUCCESS;
}

int MPI_Comm_set_errhandler(MPI_Comm comm, MPI_Errhandler /*errhandler*/) {
  const Call call;
  communicators()[comm];
  return MPI_SUCCESS;
}

int MPI_Comm_get_attr(MPI_Comm /*comm*/, int comm_keyval, void* attribute_val, int* flag) {
  const Call call;
  static int highest_tag = INT_MAX;
  *flag = comm_keyval == MPI_TAG_UB;
  if (*flag != 0) *static_cast<int**>(attribute_val) = &highest_tag;
  return MPI_SUCCESS;
}

int MPI_Alloc_mem(MPI_Aint size, MPI_Info /*info*/, void* baseptr) {
  const Call call;
  void* const memory = *static_cast<void**>(baseptr) = std::malloc(size);
  if (memory == nullptr) fail("there is no room for %ld bytes", size);
  return MPI_SUCCESS;
}

int MPI_Free_mem(void* base) {
  const Call call;
  std::free(base);
  return MPI_SUCCESS;
}
