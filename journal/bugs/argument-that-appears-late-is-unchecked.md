# A file argument that appeared after the start was never checked

**Found by** reading the code, in independent testing by a model.

**How it showed.** The job read two versions of it.

**Cause.** Only arguments that were files at the agent's start counted.

**Fix.** Every argument that names nothing yet counts too.

**Cost.** A live file that is named in the arguments is now held to its first version even if it appears late.

**Test.** `test_an_argument_that_appears_after_the_start_is_held_to_its_first_version` in
`tests/faults/test_switched_files.py`.
