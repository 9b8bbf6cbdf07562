# A resume dropped lines that were never printed

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** A job that observes a gauge printed hours 0 to 135, lost power, and went on at 191 with status 0.

**Cause.** The mark of what is printed counts rounds, and a run that observes otherwise takes another number of them.

**Fix.** A run that may differ from the last skips no line after its save, and says that its lines replace those. It may differ if
the program observes, if a change is accepted, or if a stencil moves to another number of machines. What stencils and Zarr observe
for themselves changes no line, and does not count. Only the newest run's records give the mark, since it can now go back.

To skip just the lines that match needs a digest of each since the save, in a record that is written every 50 ms and passes
through the store. With one digest of all, the root must hold lines back until the end of the comparison, and loses them in a
crash. We built neither.

**Cost.** After a halt that was no stop, such a program prints the lines since its save again, even if they are the same.

**Test.** `test_a_resume_prints_again_only_if_it_may_differ` in `tests/cli/test_resumed_lines.py`.

**Open.** The repeated lines. `test_a_resume_that_observes_the_same_repeats_no_line`, in the same file, is expected to fail.
