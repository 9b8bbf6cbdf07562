// BSPlib's names in Fortran. fbsp.h declares its functions.
#include "bsp.h"

#include <cstddef>

#pragma GCC visibility push(default)
extern "C" {

void bspinit_(void (*part)()) { bsp_init(part, 0, nullptr); }
void bspbegin_(const int* processes) { bsp_begin(*processes); }
void bspend_() { bsp_end(); }
void bspabort_(const char* text, std::size_t size) {
  bsp_abort("%.*s", static_cast<int>(size), text);
}
int bspnprocs_() { return bsp_nprocs(); }
int bsppid_() { return bsp_pid(); }
double bsptime_() { return bsp_time(); }
void bspsync_() { bsp_sync(); }
void bsppushreg_(const void* area, const int* size) { bsp_push_reg(area, *size); }
void bsppopreg_(const void* area) { bsp_pop_reg(area); }
void bspsettagsize_(int* size) { bsp_set_tagsize(size); }
void bspqsize_(int* messages, int* bytes) { bsp_qsize(messages, bytes); }
void bspgettag_(int* status, void* tag) { bsp_get_tag(status, tag); }
void bspmove_(void* payload, const int* size) { bsp_move(payload, *size); }

void bspsend_(const int* process, const void* tag, const void* payload, const int* size) {
  bsp_send(*process, tag, payload, *size);
}

void bspput_(const int* process, const void* from, void* to, const int* offset, const int* size) {
  bsp_put(*process, from, to, *offset, *size);
}

void bspget_(const int* process, const void* from, const int* offset, void* to, const int* size) {
  bsp_get(*process, from, *offset, to, *size);
}

[[gnu::alias("bspput_")]] decltype(bspput_) bsphpput_;
[[gnu::alias("bspget_")]] decltype(bspget_) bsphpget_;

}  // extern "C"
#pragma GCC visibility pop
