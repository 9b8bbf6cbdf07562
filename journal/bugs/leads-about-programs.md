# Two leads about programs that were no bugs

**Under `mpirun`, each copy does the whole job alone, with no message.** There is one: the copy whose `OMPI_COMM_WORLD_RANK`,
`PMI_RANK` or `SLURM_PROCID` is 1 warns, and names `polder run` (`src/worker/process_worker.cpp`, read). It is no error,
because several lone workers can be meant, as an ensemble.

**A tile of exactly 32 TiB is refused.** The limit is on address space, which includes the halo and the padding of rows.
The manual had left that out. The search for stray writes does ask the kernel about every page of a tile whose views name
boxes, which is slow for many TiB, but gives no wrong result.
