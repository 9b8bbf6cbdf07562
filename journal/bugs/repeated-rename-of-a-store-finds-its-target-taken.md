# A rename of a store that runs again finds its target taken

**Open.**

**Found by:** independent testing of earlier fixes, by a model, with random programs and faults.

**How it shows:** `os.rename` fails with "Directory not empty": after a power cut before the first save, or after a crash of a job that observes. Release 0.4.0 does the same.

**Cause:** It seems that such a run repeats the rename on the real folders, where the first one still stands. A program that removes the target first came through.

**Test:** `tests/languages/test_moved_stores.py`, where it is expected to fail.
