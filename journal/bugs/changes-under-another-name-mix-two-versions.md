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

**Still open** is the last: a program that asks only whether an argument exists is told the truth. Such files are switches, which
operators delete to steer a job, and a stand-in would hide that from each new process.
`test_an_argument_that_is_only_asked_about_stays` is the expected failure.
