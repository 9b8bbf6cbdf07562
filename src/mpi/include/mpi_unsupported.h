/* Common calls of MPI that Polder lacks. A program that only mentions them still compiles, and the
 * linker names each one that it uses. This is part of mpi.h. */

typedef int MPI_File;
typedef int MPI_Win;
typedef int MPI_Message;

#define MPI_FILE_NULL 0
#define MPI_WIN_NULL 0
#define MPI_REPLACE 0
#define MPI_LOCK_EXCLUSIVE 1
#define MPI_LOCK_SHARED 2
#define MPI_SEEK_SET 0
#define MPI_MODE_CREATE 1
#define MPI_MODE_RDONLY 2
#define MPI_MODE_WRONLY 4
#define MPI_MODE_RDWR 8
#define MPI_MODE_EXCL 16
#define MPI_MODE_APPEND 32
#define MPI_MODE_NOCHECK 64
#define MPI_MODE_NOPRECEDE 128
#define MPI_MODE_NOSUCCEED 256

#ifdef __cplusplus
#define POLDER_ANY ...
#else
#define POLDER_ANY
#endif

#pragma GCC diagnostic push
#ifndef __cplusplus
#pragma GCC diagnostic ignored "-Wstrict-prototypes"
#endif
int MPI_File_open(POLDER_ANY);
int MPI_File_close(POLDER_ANY);
int MPI_File_delete(POLDER_ANY);
int MPI_File_set_view(POLDER_ANY);
int MPI_File_set_size(POLDER_ANY);
int MPI_File_get_size(POLDER_ANY);
int MPI_File_seek(POLDER_ANY);
int MPI_File_sync(POLDER_ANY);
int MPI_File_read(POLDER_ANY);
int MPI_File_read_all(POLDER_ANY);
int MPI_File_read_at(POLDER_ANY);
int MPI_File_read_at_all(POLDER_ANY);
int MPI_File_write(POLDER_ANY);
int MPI_File_write_all(POLDER_ANY);
int MPI_File_write_at(POLDER_ANY);
int MPI_File_write_at_all(POLDER_ANY);
int MPI_File_write_ordered(POLDER_ANY);
int MPI_File_write_shared(POLDER_ANY);
int MPI_Info_create(POLDER_ANY);
int MPI_Info_set(POLDER_ANY);
int MPI_Info_free(POLDER_ANY);
int MPI_Win_create(POLDER_ANY);
int MPI_Win_allocate(POLDER_ANY);
int MPI_Win_allocate_shared(POLDER_ANY);
int MPI_Win_shared_query(POLDER_ANY);
int MPI_Win_free(POLDER_ANY);
int MPI_Win_fence(POLDER_ANY);
int MPI_Win_lock(POLDER_ANY);
int MPI_Win_unlock(POLDER_ANY);
int MPI_Win_lock_all(POLDER_ANY);
int MPI_Win_unlock_all(POLDER_ANY);
int MPI_Win_flush(POLDER_ANY);
int MPI_Put(POLDER_ANY);
int MPI_Get(POLDER_ANY);
int MPI_Accumulate(POLDER_ANY);
int MPI_Fetch_and_op(POLDER_ANY);
int MPI_Ibarrier(POLDER_ANY);
int MPI_Ibcast(POLDER_ANY);
int MPI_Igather(POLDER_ANY);
int MPI_Iscatter(POLDER_ANY);
int MPI_Iallgather(POLDER_ANY);
int MPI_Ialltoall(POLDER_ANY);
int MPI_Ialltoallv(POLDER_ANY);
int MPI_Ireduce(POLDER_ANY);
int MPI_Iallreduce(POLDER_ANY);
int MPI_Graph_create(POLDER_ANY);
int MPI_Dist_graph_create_adjacent(POLDER_ANY);
int MPI_Neighbor_allgather(POLDER_ANY);
int MPI_Neighbor_alltoall(POLDER_ANY);
int MPI_Neighbor_alltoallv(POLDER_ANY);
int MPI_Neighbor_alltoallw(POLDER_ANY);
int MPI_Comm_spawn(POLDER_ANY);
int MPI_Comm_get_parent(POLDER_ANY);
int MPI_Intercomm_create(POLDER_ANY);
int MPI_Intercomm_merge(POLDER_ANY);
int MPI_Mprobe(POLDER_ANY);
int MPI_Mrecv(POLDER_ANY);
#pragma GCC diagnostic pop

#undef POLDER_ANY
