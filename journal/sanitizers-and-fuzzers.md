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
