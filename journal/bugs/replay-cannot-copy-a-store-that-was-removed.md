# One crash fails a job that copies its Zarr store and then removes it

**Open.**

**Found by:** independent testing of earlier fixes, by a model.

**How it shows:** In a job of two pods, rank 0 calls `copytree` and `rmtree` on a store. A replay of its pod fails with `FileNotFoundError`.

**Cause:** A replay [no longer writes a store that was carried off](replay-of-a-zarr-write-ruins-the-store-that-was-renamed.md), and lacks the other pod's chunks in any case.
Release 0.4.0 wrote half of the store again. That came out right if it was copied over the first copy, with `dirs_exist_ok`, and lost the other half if it replaced that.

**Test:** `tests/languages/test_moved_stores.py`, where it is expected to fail. Rename the store instead, or remove it after the job.
