# With a shared --collect folder that was emptied, a returning host replaces files that the program has open (open)

**Found by** independent testing, by a model.

**How it showed.** The trigger: All hosts share the folder. The program begins with `shutil.rmtree(results)`, and then appends to
a table. One agent crashes and returns. Expected, and what came: 300 rows. Got 61 and 28, with status 0. The control (`rm
results/*`, with the same crash) has all 300.

**Cause.** By reading: The launcher's marker goes with the folder, so the new relay (src/cli/remote/relay.cpp:81) takes it for a
folder of its own, and sends its files. The receiver renames a copy over the original, and later rows go to an unlinked file.
`is_the_original` (collect.cpp:34) only looks behind links. It is the mechanism of
second-job-on-shared-collect-folder-truncates-files.

**Fix.** None yet. An idea: Let the receiver tell for each folder whether the sender sees its draft, or make the marker anew
before each start. Never replace a file that is the source itself.

**Cost.** None.

**Test.** An expected failure in `tests/launch/test_open_bugs.py`.
