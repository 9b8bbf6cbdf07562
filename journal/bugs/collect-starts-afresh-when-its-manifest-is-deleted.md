# `--collect` starts afresh when a host's manifest is deleted

**Found by** independent testing of `--collect`, by a model.

**How it showed.** Somebody deleted `.polder-results-UID` on a host during a run. Yesterday's files there were collected as the job's, with status 0.

**Cause.** A missing manifest counted as an empty one, with no baseline, no positions, and no knowledge of unsent files.

**Fix.** Each update leaves a copy in the scratch folder, and the next one of the same launch puts it back. Its serial leaps, since the copy may be behind. An agent that sees the
leap posts again what it had in the inbox.

**Cost.** One more write of the manifest, with no sync. There is no copy before the first update, 2 s into a run. Where hosts share a folder, each has the copy of its own last update.

**Test.** `test_a_deleted_manifest_makes_no_file_the_jobs` in `tests/launch/test_deleted_results.py`.
