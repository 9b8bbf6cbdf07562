# Gauges and results reach rank 0 through the pods

## The problem

Rank 0 writes whatever belongs to no cell. Every worker sent it its gauges and its blocks' summaries directly, so at 4,096 machines it would open 4,095 links, at each
showing of the tables. A forecast from a GeoTIFF on 96 machines showed a link to each. Without a shared folder it also took one superstep for each machine. And every worker
got the sizes of all blocks, the findings of all workers and the digests of all boxes, and saved them.

## Options

| option | verdict |
|---|---|
| `all_gather`, which already goes through the pods' leaders | It brings everything to everybody. The map's summaries alone are up to 31 MB. |
| a mailbox or an open array | Every later boundary would wait for the whole job: see [daily-cycle.md](daily-cycle.md). |
| each machine writes its own Zarr chunks, and `--collect` joins them | A GeoTIFF is one file, and the results would no longer appear at once. |
| **a swap to each pod's first worker, and one from those to rank 0** | Chosen. It costs one more superstep, of the pod alone. |

Only the last was built, as `EditorMail`. Between its two supersteps the values lie in saved state, so a replay needs nothing new.

| what | before | now |
|---|---|---|
| senders to rank 0, in 64 pods of 64 | 4,095 | 126 |
| gauges and balances | summed on rank 0 | summed in each pod first |
| sizes of blocks | 52 bytes for each block, on every worker | on rank 0, which sends each owner its offsets |
| findings of the input checks | of all workers on every worker, which all judged | rank 0 judges |
| the digest | 8 bytes for each worker, on every worker | one `sum` |
| supersteps without a shared folder | one for each machine, or more | three for each 64 MiB |

These are counts from the code. A test on 36 workers bounds rank 0's senders. [A later entry](flood-start.md#results-without-a-shared-folder) has times on many machines.

## What is left

- The boxes are still an `all_gather`, of 32 bytes for each worker, at each frame and for the results. Each worker then works out the owners of all blocks.
- A shape of one level has one pod, so there rank 0 still hears from all.
- Frames still need a shared folder.
