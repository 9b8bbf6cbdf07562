# Six changes under another name were mixed into a running job

**Found by** independent testing of changed code and inputs, by a model.

**How it showed.** Each gave a mixed total after a crash: a resolved link on `sys.path` or in an input folder, an argument opened
after `chdir`, a replaced egg, a compiled module beside its source, and a deleted argument that is only asked about.

**Cause.** The ledger goes by names, and each of these had another name or none.

**Fix.** A link that a program resolves gives its name to what it leads to. Arguments are matched in the process's own working
directory. Archives of modules are code. A module that [appears](deleted-module-is-not-served-from-its-copy.md) is refused.

At first a module that was imported only after the switch was then read from the new release. An older test showed that, and it is
now read beside the scripts that the job has.

**Cost.** A question for each `readlink` and `realpath`.

**Test.** `test_a_file_under_another_name_keeps_its_version` in `tests/faults/test_found_files.py`.

**The last case** came later. Such files are also switches, which operators delete to steer a job, so a stand-in for good would hide that.
The ledger notes the file's presence and size. Each worker that starts again is shown a stand-in at up to two looks. There is none once
a process has looked three times, a worker has seen the file gone, or the job has removed it. The looks are counted for the machine too,
or a wait with a new process for each look would never end. A finished job runs again without the file. It costs a question for each
`unlink` and `rename`. A program that looks three times is taken to wait, and a spare before the first save is told the truth, since it
cannot tell a deleted file from one that its host never had. `test_an_argument_that_is_only_asked_about_stays` and the four after it
are the tests, with an expected failure for three looks.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). Looks are no longer counted, and there is no stand-in. A worker that starts again and gets another answer fails the job,
however often it asks. The tests are now in `tests/faults/test_arguments.py`.
