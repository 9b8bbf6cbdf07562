# A quicker CI

## The problem

`.ci/run` took 26 minutes on 32 cores. Its stages ran in turn, and the tests with real processes ran eight at a time, on any core. Each test that waited
started `polder status` every 20 ms, at 16 ms of processor time a call.

## What was changed

Only the sum was measured, so these have no figures of their own.

- Sixteen tests run at once, each pinned to two cores, and are handed out one by one, the long ones first.
- The linters, the newer compiler and the simulator run beside them at idle priority.
- A waiting test reads one stream of `polder status --every`.
- A test that passes removes its files. Control stores leave up to 490 MB a test.

| stage, with no compiler cache | minutes |
|---|---|
| the build | 2.7 |
| 961 C++ tests | 1.6 |
| 1,790 Python tests, for 1,578 before | 13.9 |
| all, in one run | 18.1 |

That misses the aim of 15 minutes. The run used 440 core-minutes, so no schedule can take under 13.8. The next gain must come from less work.

## What did not help

| option | result |
|---|---|
| one core for each test, as the review proposed | a sample of crash tests took two to three times as long as on three cores, such as 89 s for 32 s. So they are bound by the processor, and more lanes gain little |
| a precompiled header of the standard library and fmt | saved 0.7 to 1.1 s of 6 to 14 s a file. Over half of a file's time is in the front end, on our own headers |
| `-O2` or `-O1` | 5 to 9%; 19 to 21% |

## Leads

- `src/model` includes all of `polder/core.hpp` for eight names, so each change of the worker's interface rebuilds the agent and the simulator.
- Four tests wait 140 to 260 s for the flood's scalar loop. With the fused multiply-add instruction it takes 81 ns a cell, where calls to the library took 139.
  Their limit for that loop is now 900 s, since 300 s was within a fifth of its time.
- The checker's forecast takes 509 s on two cores beside the other tests, and about 90 s on three cores alone.
