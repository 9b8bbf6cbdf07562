# An edit of a settings file was ignored if the program had written to it

**Found by** independent testing of recent fixes, by a model.

**How it showed.** A program read `a.toml`, its argument, and wrote it back, or opened it with `a+`, or had written its defaults there. After an edit
the command said "already finished", and a resume was not refused. 0.4.0 ran the job anew, and refused the resume.

**Cause.** For the sake of `--out report.yaml`, every file that the job had written was left out of its fingerprint.

**Fix.** A whole argument is left out only if the job wrote it before it asked for it, with no way to read it. The file of an option, which 0.4.0 had
in no fingerprint, is still left out after any write.

**Cost.** None.

**Test.** `test_edited_settings_make_another_job_even_if_the_program_writes_to_them` in `tests/faults/test_outputs_and_feeds.py`.
