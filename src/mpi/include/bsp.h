/* BSPlib, as Hill and others defined it in 1998. docs/mpi.md introduces it. A misuse ends the job
 * with a message. */
#ifndef POLDER_BSP_H
#define POLDER_BSP_H

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* As other libraries name the standard's integers. */
typedef int bsp_pid_t;
typedef int bsp_nprocs_t;
typedef int bsp_size_t;

void bsp_init(void (*spmd_part)(void), int argc, char* argv[]);
void bsp_begin(int maxprocs);
void bsp_end(void);
__attribute__((noreturn, format(printf, 1, 2))) void bsp_abort(const char* format, ...);

int bsp_nprocs(void);
int bsp_pid(void);
double bsp_time(void);
void bsp_sync(void);

void bsp_push_reg(const void* ident, int size);
void bsp_pop_reg(const void* ident);
void bsp_put(int pid, const void* src, void* dst, int offset, int nbytes);
void bsp_hpput(int pid, const void* src, void* dst, int offset, int nbytes);
void bsp_get(int pid, const void* src, int offset, void* dst, int nbytes);
void bsp_hpget(int pid, const void* src, int offset, void* dst, int nbytes);

void bsp_set_tagsize(int* tag_nbytes);
void bsp_send(int pid, const void* tag, const void* payload, int payload_nbytes);
void bsp_qsize(int* nmessages, int* accum_nbytes);
void bsp_get_tag(int* status, void* tag);
void bsp_move(void* payload, int reception_nbytes);
int bsp_hpmove(void** tag_ptr, void** payload_ptr);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
