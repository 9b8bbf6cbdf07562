# A large input folder that was switched mixed two versions

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Supersteps 0 to 11 read one folder and the rest another, with status 0.

**Cause.** A file that the job had not read yet passed if it was older than the job's first look.

**Fix.** A declaration takes a listing, which is part of the ledger, and each new file must match it. Up to 64 MiB and
4,096 files it holds digests of contents, so such a folder may be copied or touched. Beyond that it holds sizes, samples,
time stamps and where the folder's links led. One comparison of times is left: a host that has listed nothing may have a
copy of its own with other stamps or another target, if sizes and samples agree and both it and its links were there
before the first look. Without that, a spare whose host got its inputs by `scp` would fail the job. A save of format 2 has
no listing, so one is taken at the resume, without the files that are newer than the first look.

**Cost.** A machine that has not heard of a listing walks the whole folder, and reads up to 64 MiB. Each file takes 16
bytes of the ledger. A larger folder that is copied without its time stamps, or to where its link leads elsewhere, is
refused.

**Test.** The case "large folder" of `test_a_change_while_the_job_runs` in `tests/faults/test_switched_files.py`.
`test_an_unchanged_job_resumes_after_its_files_were_copied` is the other side, and
`TakesAnotherHostsOwnCopyOnlyIfItIsAlike` in `tests/agent/input_checker_test.cpp` has the hosts.

Inputs of over 64 MiB [now go by their content](large-inputs-go-by-their-time-stamps.md) too.
