# A crash while a draft was being written failed the job

**Found by** independent testing of the core under random faults, by a model. 0.4.0 passes.

**How it showed.** Each outer superstep wrote a draft and renamed it. After a crash that left a draft behind, the job failed with `a replay needs draft as it was`.

**Cause.** The way back wrote the draft itself, and then judged its removal as overtaken, so the rename had no source.

**Fix.** What a way back has begun anew, it also changes further.

**Cost.** None.

**Test.** `test_a_draft_that_a_crash_has_left_is_written_and_renamed_on_the_way_back`.
