# With a shared --collect folder that was emptied, a returning host replaces files that the program has open

**Found by** independent testing, by a model.

**How it showed.** The trigger: All hosts share the folder. The program begins with `shutil.rmtree(results)`, and then appends to
a table. One agent crashes and returns. Expected, and what came: 300 rows. Got 61 and 28, with status 0. The control (`rm
results/*`, with the same crash) has all 300.

**Cause.** By reading: The launcher's marker goes with the folder, so the new relay (src/cli/remote/relay.cpp:81) takes it for a
folder of its own, and sends its files. The receiver renames a copy over the original, and later rows go to an unlinked file.
`is_the_original` (collect.cpp:34) only looks behind links. It is the mechanism of
second-job-on-shared-collect-folder-truncates-files.

**Fix.** One rule: a folder in which a host sees a mark of the run is the launcher's own, and is not listed. A stand-in whose relay did not
see the marker puts a mark there. And before a copy replaces a file with the same inode number, in any folder, the receiver puts a mark
beside that file and the sender looks for it. Marks and drafts are noted in the stand-in's folder, so that a successor removes them. Not
chosen: making the marker anew whenever it is missing, which would race with the program's `rmtree`.

**Cost.** A mark lies in each such folder until the run ends. A file that is removed in the very round in which a linked, shared folder is
first found could come back (by reading).

**Test.** `test_no_copy_replaces_its_original_in_a_shared_folder` in `tests/launch/test_collect.py`, and `NoCopyReplacesItsOriginal` in
`tests/launch/collect_test.cpp`.
