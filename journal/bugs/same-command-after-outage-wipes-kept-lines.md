# The resume wiped the lines that an agent had kept

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** The launching machine was lost, the job was halted, and the resume printed 352 of 500 lines with status 0.

**Cause.** An agent counts lines as printed once its launcher has been silent for 10 s, so that the job goes on. The next relay
emptied the file that held them.

**Fix.** The agent syncs those lines and notes how far it has counted. The next relay passes on what has no receipt, ahead of all
else, also for a job that has finished (`src/cli/remote/streams.hpp`). Lines of another command are set aside, with a message.

**Cost.** Three syncs as an agent starts.

**Test.** `test_the_same_command_prints_the_lines_that_a_host_kept` in `tests/launch/test_delivery.py`.
