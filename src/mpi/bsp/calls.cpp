#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "bsp.h"
#include "mpi/bsp/machine.hpp"

using namespace polder::mpi;

namespace {

BspMachine* running = nullptr;
bool has_begun = false;
double begun_at = 0;

BspMachine& machine() {
  if (running == nullptr) fail("this call must come between bsp_begin and bsp_end");
  return *running;
}

// Process 0 may exit before it begins, as after a bad argument.
void dismiss_others() {
  int none = 0;
  if (!has_begun) MPI_Bcast(&none, 1, MPI_INT, 0, MPI_COMM_WORLD);
}

}  // namespace

void bsp_init(void (*spmd_part)(), int /*argc*/, char** /*argv*/) {
  if (board().rank == 0) {
    std::atexit(dismiss_others);
    return;
  }
  spmd_part();
  const Call call;
  fail("the function has returned without bsp_begin and bsp_end");
}

void bsp_begin(int maxprocs) {
  const Call call;
  if (has_begun) fail("a program can have only one parallel part");
  has_begun = true;
  if (board().rank == 0 && maxprocs < 1) fail("%d processes are too few", maxprocs);
  MPI_Bcast(&maxprocs, 1, MPI_INT, 0, MPI_COMM_WORLD);  // only process 0 may have read it
  Communicator& world = communicators()[MPI_COMM_WORLD];
  Group first = world.members;
  first.resize(std::min(maxprocs, world.size()));
  std::optional<Communicator> processes = world.make_child(first);
  if (!processes) std::exit(EXIT_SUCCESS);
  running = new BspMachine(std::move(*processes));
  begun_at = MPI_Wtime();
}

void bsp_end() {
  const Call call;
  machine().sync(true);
  delete running;
  running = nullptr;
  if (board().rank != 0) std::exit(EXIT_SUCCESS);
}

void bsp_abort(const char* format, ...) {
  const Call call;
  std::array<char, 2048> message{};
  va_list rest;
  va_start(rest, format);
  std::vsnprintf(message.data(), message.size(), format, rest);
  va_end(rest);
  const int length = std::string_view(message.data()).find_last_not_of('\n') + 1;
  fail("%.*s", length, message.data());
}

int bsp_nprocs() { return running != nullptr ? running->processes().size() : board().ranks; }

int bsp_pid() { return board().rank; }

double bsp_time() { return MPI_Wtime() - begun_at; }

void bsp_sync() {
  const Call call;
  machine().sync();
}

void bsp_push_reg(const void* ident, int size) {
  const Call call;
  machine().registrations().push(ident, size);
}

void bsp_pop_reg(const void* ident) {
  const Call call;
  machine().registrations().pop(ident);
}

void bsp_put(int pid, const void* src, void* dst, int offset, int nbytes) {
  const Call call;
  machine().put(pid, src, dst, offset, nbytes);
}

void bsp_hpput(int pid, const void* src, void* dst, int offset, int nbytes) {
  const Call call;
  bsp_put(pid, src, dst, offset, nbytes);
}

void bsp_get(int pid, const void* src, int offset, void* dst, int nbytes) {
  const Call call;
  machine().get(pid, src, offset, dst, nbytes);
}

void bsp_hpget(int pid, const void* src, int offset, void* dst, int nbytes) {
  const Call call;
  bsp_get(pid, src, offset, dst, nbytes);
}

void bsp_set_tagsize(int* tag_nbytes) {
  const Call call;
  *tag_nbytes = machine().exchange_tag_size(*tag_nbytes);
}

void bsp_send(int pid, const void* tag, const void* payload, int payload_nbytes) {
  const Call call;
  machine().send(pid, tag, payload, payload_nbytes);
}

void bsp_qsize(int* nmessages, int* accum_nbytes) {
  const Call call;
  *nmessages = static_cast<int>(machine().queue().size());
  *accum_nbytes = static_cast<int>(machine().queued_bytes());
}

void bsp_get_tag(int* status, void* tag) {
  const Call call;
  *status = -1;
  if (machine().queue().empty()) return;
  const BspMachine::Message& first = machine().queue().front();
  *status = static_cast<int>(first.payload.size());
  std::copy(first.tag.begin(), first.tag.end(), static_cast<char*>(tag));
}

void bsp_move(void* payload, int reception_nbytes) {
  const Call call;
  const std::span<char> bytes = machine().take().payload;
  std::copy_n(bytes.data(), std::min<long>(std::ssize(bytes), reception_nbytes),
              static_cast<char*>(payload));
}

int bsp_hpmove(void** tag_ptr, void** payload_ptr) {
  const Call call;
  if (machine().queue().empty()) return -1;
  const BspMachine::Message first = machine().take();
  *tag_ptr = first.tag.data();
  *payload_ptr = first.payload.data();
  return static_cast<int>(first.payload.size());
}
