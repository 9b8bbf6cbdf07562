// The calls whose Fortran form differs from C in more than the passing of their arguments.
#include <algorithm>
#include <array>
#include <span>

#include "mpi/fortran/markers.hpp"

namespace {

using Text = std::array<char, MPI_MAX_ERROR_STRING>;

void give_padded(const Text& text, int& length, std::span<char> room) {
  length = std::min<long>(length, std::ssize(room));
  std::fill(std::copy_n(text.begin(), length, room.begin()), room.end(), ' ');
}

void count_from_one(int* indices, int count = 1) {
  for (int& index : std::span(indices, std::max(count, 0))) index += index != MPI_UNDEFINED;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

alignas(64) Markers polder_mpi_;

void mpi_init_(int* error) { *error = MPI_Init(nullptr, nullptr); }

void mpi_init_thread_(const int* required, int* provided, int* error) {
  *error = MPI_Init_thread(nullptr, nullptr, *required, provided);
}

void mpi_get_library_version_(char* version, int* length, int* error, std::size_t room) {
  Text text{};
  *error = MPI_Get_library_version(text.data(), length);
  give_padded(text, *length, {version, room});
}

void mpi_get_processor_name_(char* name, int* length, int* error, std::size_t room) {
  Text text{};
  *error = MPI_Get_processor_name(text.data(), length);
  give_padded(text, *length, {name, room});
}

void mpi_error_string_(const int* code, char* string, int* length, int* error, std::size_t room) {
  Text text{};
  *error = MPI_Error_string(*code, text.data(), length);
  give_padded(text, *length, {string, room});
}

void mpi_comm_get_attr_(const int* comm, const int* key, MPI_Aint* value, int* flag, int* error) {
  int* found = nullptr;
  *error = MPI_Comm_get_attr(*comm, *key, &found, flag);
  if (found != nullptr) *value = *found;
}

void mpi_buffer_detach_(void* /*buffer*/, int* size, int* error) {
  void* address = nullptr;
  *error = MPI_Buffer_detach(&address, size);
}

void mpi_waitany_(const int* count, int* requests, int* index, MPI_Status* status, int* error) {
  *error = MPI_Waitany(*count, requests, index, unless_marker(status));
  count_from_one(index);
}

void mpi_testany_(const int* count, int* requests, int* index, int* flag, MPI_Status* status,
                  int* error) {
  *error = MPI_Testany(*count, requests, index, flag, unless_marker(status));
  count_from_one(index);
}

void mpi_waitsome_(const int* count, int* requests, int* done, int* indices, MPI_Status* statuses,
                   int* error) {
  *error = MPI_Waitsome(*count, requests, done, indices, unless_marker(statuses));
  count_from_one(indices, *done);
}

void mpi_testsome_(const int* count, int* requests, int* done, int* indices, MPI_Status* statuses,
                   int* error) {
  *error = MPI_Testsome(*count, requests, done, indices, unless_marker(statuses));
  count_from_one(indices, *done);
}

}  // extern "C"
#pragma GCC visibility pop
