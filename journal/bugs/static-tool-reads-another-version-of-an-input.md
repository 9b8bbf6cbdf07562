# A static tool read another version of an input

**Found by** reading the manual, by a model.

**How it showed.** A worker ran a statically linked tool on a declared input in each superstep. The file was replaced, the job went on "with its copy", and the tool read the new file. The status was 0.

**Cause.** Only the preloaded library can hand out a copy, or tell the agent of an opening.

**Fix.** The library tells the agent before it starts a program that will lack it. From then on that machine checks each input by its name, before every line, save and finish.

**What failed.** A large folder was at first checked only before saves, and the test printed a wrong total before the job failed.

**Cost.** Such a job fails on an edit that another job would ride out. It lists each large input folder twice a second.

**Test.** `test_a_tool_that_gets_no_copy_reads_no_other_version` in `tests/faults/test_updated_inputs.py`.
