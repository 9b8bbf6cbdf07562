# Saving an unchanged program

## The problem

A lab's model is Fortran with MPI. To run under Polder it had to become a state machine, since no variable outlives an exchange. Ports of miniWeather and HPCCG showed what that costs.

A prototype of 182 lines ran a program as a coroutine in one loop of supersteps, and saved its stack, its globals and a heap of its own. With no line ported, five outside programs survived a killed machine.

| the prototype's time over the original's, on three machines | small | large |
|---|---|---|
| miniWeather | 3.5 | 1.0 |
| HPCCG | 5 | 1.5 |
| BSPedupack's LU; FFT | 0.8; 1.0 | 1.0; 2.1 |

But the C library's state was outside its image. `rand()` gave a wrong total with status 0, and a `FILE*` that was open across a save crashed. It saved constants whole, so HPCCG took 60% more memory.
It needed fixed addresses, the same libraries on all hosts, and no threads. A check at compile time for lost variables was tried too: it gave five false alarms on HPCCG, and missed the one real mistake.

## Options

Only the first and the last were built.

| option | for | against |
|---|---|---|
| the prototype, with wrappers for `rand`, `strtok`, stdio and so on | small, and a call costs nothing | a list of what has state is never complete, and each omission is a silent wrong answer |
| a static program with its own C library, in the worker's process | all state is in one place | no shared netCDF or BLAS. CMake's `FindMPI` drops `-static`, and its OpenMP target names `libgomp.so` |
| the whole process, as CRIU or DMTCP save it | others maintain it | the worker's own channel and shared memory would be in the image, and nothing makes a replay see the same clock or files |
| an ordinary dynamic program, with its own loader and C library, in a fixed range of the worker's addresses | every library's state is saved, with no list. Its only way out is a system call | each system call is a signal. Library code is in every image |

The last turns the question round. We need not know which functions have state, only which system calls are safe, and any other is refused by name.

## How it works

- The program's first constructor executes `polder-image`, which loads the program again, as the kernel would. A seccomp filter traps system calls by their address.
  Syscall user dispatch would do too, but needs Linux 5.11.
- **A thread's saved state is "about to make its system call again".** A call either has a result or asks for a boundary, and a save comes only at a boundary. So there are no coroutines, and sleeping threads
  are saved for free: OpenMP's pool simply waits on its futex again. We had expected to refuse threads, and to tear the pool down at each save.
- The host runs on its own stack. The program's stack then holds the same leftovers in a replay, and so does the padding of its messages.
- Canaries and pointer guards are in the program's thread block, and so in the image. The image holds no address of the host, which may be randomised.
- There is no vDSO, so the clock is a system call too. All that a rank observes in a superstep is one observed value. One for each reading would cost a message to the agent for each `MPI_Wtime`.
- The C library picks its routines once, by the processor. It is told to pick nothing beyond AVX2, and to bind at once, since lazy binding saves registers in the room that the first processor needed.
  Baseline routines would suit every machine, but their `exp` and `pow` need not round as the FMA ones that the program gets under MPI. No test has moved an image to another processor.
- Changed pages are found by comparing touched ones with the last save. Soft-dirty bits were not in our kernel. Each 2 MiB has its own chain,
  because a chain is written anew when a quarter of it has changed.

## What ran

Each went through a crash in every pod, a stop and a resume, as `2x3` or `2x4`. Only miniWeather's output through PnetCDF was taken out.

| program | compared with | equal |
|---|---|---|
| miniWeather, in C++ and Fortran | Open MPI 5.0 | 1,503 lines each |
| TRITON 2.1, on Kokkos | the same | all 73 files but those of timings |
| HPCCG; LULESH with two threads; CloverLeaf; NAS CG | the same | residuals; energies; all steps; all iterations |
| BSPedupack's LU and FFT | BSPonMPI | 160,417 and 95 lines |
| a program of ours on shared netCDF, HDF5 and BLAS | Open MPI | all six files |

[The manual](../docs/mpi.md#speed-and-memory) has the times. The image adds nothing that we could measure to a boundary. With 4 ms of work and two messages of 12.8 KB on three machines of a busy host, a boundary cost 830 and 920 µs for a
closed halo in C, 920 and 1,000 µs for a mailbox and a sum in C, and 670 to 930 µs in MPI. So what is left of the gap to Open MPI is the core's boundary and its start.
