# `--collect` keeps an earlier job's results if their stamps are later than the host's clock

**Found by** independent testing, by a model.

**How it showed.** A forecast of 50 mm is run into the folder of one of 10 mm, whose stamps are ten minutes ahead. It says `finished`, with
status 0, and the folder has the 10 mm.

**Cause,** in 0.3.0: the receiver dropped a file whose stamp was earlier than that of the one in the folder, whoever had written that.

**Fix.** What was there before the job's first version always gives way: see [results by position](../results-by-position.md).

**Test.** `test_an_earlier_jobs_file_gives_way_although_its_stamp_is_later` in `tests/launch/test_result_order.py`.
