# A stop in a pod that a cut had split exited with 0, and the other side resumed

**Found by** independent testing of the core, by a model.

**How it showed.** With `--resume-attempts`, two keepers of a pod of five were cut off. `polder stop` on one said "halted: no machine had the save that pod 0 needs", and the others ran on.

**Cause.** [The earlier fix](stop-beside-the-store-is-undone-by-the-other-side.md) doubted only two kinds of halt. A cut can cause five more.

**Fix.** With `--resume-attempts`, every stop that a halt overtakes exits with 69, and says to give it on another machine. The list of kinds is gone.
That holds also on a machine that has used up its attempts, since others may have some left.

**Cost.** It says so also where the halt had another cause, such as a full disk.

**Test.** `test_nor_does_one_in_a_pod_that_a_cut_has_split` in `tests/saves/test_one_run.py`. Without the fix it failed in one run of two, as the halts race.
