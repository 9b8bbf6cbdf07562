# A resume was not refused after an edit of `--config=model.toml`

**Found by** independent testing of inputs and changed code, by a model.

**How it showed.** It finished with the old settings.

**Cause.** The fingerprint looked only at whole arguments.

**Fix.** It has the file of an option too. Records of 0.4.0 lack such facts, so a missing one is no change, and they are no part of a save's edition. That alone would have
refused every job with `--out=report.yaml`, as `--out report.yaml` already was. So an agent leaves out the files that its ledger has as written by the job.

**Cost.** Each agent reads its ledger logs as it starts.

**Test.** `test_a_resume_with_an_edited_file_of_an_option_must_be_accepted` and `test_output_may_be_named_like_settings` in `tests/faults/test_updated_inputs.py`.
