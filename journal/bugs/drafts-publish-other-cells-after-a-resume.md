# `Drafts` published other cells after a resume

**Found by** independent testing of the programming interfaces, by a model.

**How it showed.** A job save lay between a draft and its verdict. The job discarded draft 1 and published draft 2. After a power
cut it published 1, and the frame had the cells of 2.

**Cause.** The save counted on files that were moved or removed before a later save stood. A missing draft beside an existing
frame passed for a replay.

**Fix.** A draft is copied to its frame, and removed only once a job save has passed its verdict, or at the end. Frames that the
resume discards are [taken back](zarr-keeps-writes-that-a-resume-took-back.md). A hard link would be cheaper, but some shared file
systems have none.

**Cost.** A frame that was a draft is written twice. That is most frames of a forecast without `time_step`.

**Test.** `test_a_resume_may_decide_otherwise_on_its_drafts` in `tests/languages/test_zarr_replays.py`.
