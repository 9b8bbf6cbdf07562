# `Drafts` showed other cells after a resume

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** the clients

**Cause.** A draft was discarded after the last job save. The resumed job observed otherwise and published it, and the frame
held a later draft's cells.

**Fix.** A draft's files go when it is settled, though a resume may come back to it.

**Cost.** None yet: the bug is open. The mark that stops replays moves back when a resumed job writes again, but nothing acts
if it does not. The cure needs what a write replaced to be kept until a job save has passed it, and workers do not yet learn
of job saves.

**Test.** None.

`test_a_resume_may_show_a_draft_that_was_discarded` in `tests/languages/test_zarr_replays.py` is expected to fail.
