# Runs under sanitizers, and of the fuzzers

[docs/testing.md](../docs/testing.md) has the commands.

## Sanitizers

Two whole runs were of `ab14401`, on ten and twelve cores of a busy host. Their only reports were MPI's leaks, and one
about a socket that libcurl had closed, which `tests/races.supp` now explains.

| preset | C++ tests | process tests |
|---|---|---|
| `asan` | all 390 pass, in 6 minutes | 403 pass, in 25 minutes |
| `tsan` | all 376 pass, in 2 minutes | 403 pass, in 29 minutes |

Each skips 18, which need an option or a plain build.

## Fuzzers

| target | feeds | inputs, millions |
|---|---|---|
| `fuzz_framing` | any bytes to a link's reader | 2.2 |
| `fuzz_stripes` | frames over links that keep no pace with each other, and any bytes as a stripe | 0.71 |
| `fuzz_packing` | frames with runs of zeros, and any bytes as a packed frame | 0.52 |
| `fuzz_squeeze` | any bytes to be squeezed, and edits to the result | 15 |
| `fuzz_codec` | any bytes to the decoder of each message, store record and save | 7.3 |
| `fuzz_table` | any items on workers' round buffers, and stray writes to their table, to the agent | 6.5 |
| `fuzz_frame_file` | a damaged file to the reader of saves and records, also in place | 6.6 |
| `fuzz_machine` | edited frames to six machines in a running job | 0.019 |

The counts are of ten minutes each at `00d9000`, from no corpus. All ran at once on a busy host, and each had eight
CPU minutes. They found nothing. `fuzz_machine` is slow, so it ran with `-len_control=0 -max_len=64`.

## Partial runs on an overloaded host

These shared three cores, on a host with a load average of 100 to 360. No sanitizer made a report.

| commit | preset | passed | failed or left out |
|---|---|---|---|
| `4f6253b` | `asan` | 175 process tests, and the C++ tests of the control store and the flood's core | `Schedules.KeepThePromises` and a planted bug ran out of time, and the simulator's run was given up |
| | `tsan` | 44 process tests | four or more tests of the control store failed, three by a timeout and one in its choice of founders. They were not repeated |
| `c4dbb05` | `asan` | 503 C++ tests, and 14 process tests | the simulator, the control store and the flood's core were not run |
| | `tsan` | 391 C++ tests, and 10 process tests | the same, and the stencil's tests did not finish. One job of `test_windows.py` halted for a silent machine |

Eleven fuzzers ran at `2c15fe4` for 10 to 17 minutes each, but got only 30 to 75 s of CPU time. `fuzz_record` found that a record of
format 1 with sound checksums and a bad shape threw the wrong kind of error, which is mended. `fuzz_flood_text` found a leak in UDUNITS'
parser. It and `fuzz_machine` are slow, and saw only 12,000 and 650 inputs. The others saw 45,000 to 720,000.

The fuzzers were once built only by their own preset, and a rename broke one unnoticed. So every build now compiles them.

After the readers of series changed, `fuzz_flood_text` ran for ten minutes from the texts of their tests. It tried 87,729 inputs, of up to 113 bytes, and found nothing.
It does not reach the readers of rasters other than ASCII grids.

## At `2276035`

The C++ tests passed with no report under the address and undefined-behaviour sanitizers (777), and under the thread sanitizer (748), the store's among them.
The tests with real processes were not run under either.

## What they cover

- Both presets turn on libstdc++'s bounds checks, because no sanitizer sees an overrun within shared memory.
- ThreadSanitizer sees no race between processes, so `tests/worker/table_race_test.cpp` plays workers and agent as threads.
- It leaves out the simulator, whose fibers would take 80 GB, and the flood's kernel, which has no threads.
- Tests that install Polder or measure memory are skipped.

| target | feeds |
|---|---|
| `fuzz_framing` | any bytes to a link's reader |
| `fuzz_stripes` | frames over links that keep no pace with each other, and any bytes as a stripe |
| `fuzz_packing`, `fuzz_squeeze` | any bytes to be compressed or expanded |
| `fuzz_chunk` | any cells of a stencil, through their code and back |
| `fuzz_codec` | any bytes to the decoder of each message, store record and save |
| `fuzz_table` | any round buffers, and stray writes to their table, to the agent |
| `fuzz_flood_text` | any text as a series or an ASCII grid. Give it a folder of real ones |
| `fuzz_frame_file` | a damaged file to the reader of saves and records |
| `fuzz_record` | any bytes as a record or a label, of either format |
| `fuzz_machine` | edited frames to six machines in a running job. It is slow: add `-len_control=0 -max_len=64` |

## At `178c577`

All eleven fuzzers ran for ten minutes each on a busy host, with 2.4 to 5 minutes of CPU time, and found nothing. `fuzz_machine` saw 6,500 inputs and `fuzz_flood_text`
39,000. The others saw 0.36 to 6.2 million. Under `asan`, 100 tests with real processes passed with no report before the run was stopped.

On a Debian 12 fresh from `debootstrap`, `scripts/demo` passed. `scripts/test` on 2 cores passed the 818 C++ tests there, and 222 of the others before it was stopped.

## At `0b9c7b89`

Ten fuzzers ran on three shared cores. `fuzz_scenario` found that a grid with one row of latitudes was read out of bounds, and `fuzz_units` found
[an overflow](bugs/wide-field-of-a-date-format-overflows.md). Both are mended. These then ran for ten minutes each, and found nothing:

| target | inputs | target | inputs |
|---|---|---|---|
| `fuzz_books` | 210,000 | `fuzz_image` | 14,000 |
| `fuzz_envoy` | 1,370,000 | `fuzz_logs` | 773,000 |
| `fuzz_flood_text` | 89,000 | `fuzz_scenario` | 34,000 |
| `fuzz_grpc` | 2,749,000 | `fuzz_trunk` | 1,090,000 |
| `fuzz_hosts` | 948,000 | `fuzz_units` | 45,000 |

After further changes to the readers, five ran again for ten minutes each at idle priority on a busy host, and found nothing. `fuzz_logs`, which now also reads an agent's notes on
changed files, saw 482,000 inputs, `fuzz_codec` 997,000, `fuzz_record` 77,000, `fuzz_scenario` 36,000 and `fuzz_flood_text` 32,000.

## Fuzzers at `e468268c`

All 20 ran at once on 20 cores, from the seeds in `tests/fuzz`. Nineteen ran their ten minutes and found nothing, in 10,718 to 9.2 million inputs each.

`fuzz_flood_text` stopped after two minutes, at [a time with no digits for its seconds](bugs/time-without-seconds-reads-an-unset-variable.md). That is mended.
