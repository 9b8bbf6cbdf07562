# The file of events grew without a bound

**Found by** independent testing of scale and bounds, by a model.

**How it showed.** A forecast of 64 pods would have written about 1.5 GB in 30 hours, on the disk of the saves.

**Cause.** Every save of every pod was appended, through all resumes.

**Fix.** Whoever takes the file past 40 MiB replaces it (`src/agent/output/history_file.hpp`). The newest 16 MiB stay whole. Of the rest,
the newest 8 MiB that are no saves stay, and so does the last line that names the job save. Plain rotation was dropped: it would have
kept under an hour of that forecast's faults. No writer waits for a lock, since a frozen agent could hold it. The page notices a new
file by its first line, and a relay by the offset in the `cut` event.

**Cost.** Old saves leave the file, and so `--trace` and the copy of a launcher that was away for 16 MiB of one agent's events.
Each event costs two more `stat` calls, off the step's path.

**Wrong at first.** A run of zeros, as after a power cut, was kept as a part of the line that named the job save.

**The same elsewhere.** At 16 MiB, `unread-messages` becomes `unread-messages.old`. An agent over ssh punches holes in `output` and `messages`
behind its receipts, so that all offsets stay. Its workers wait once 16 MiB of messages are unshown, and with no launcher in reach the oldest go.
A file system without holes keeps all. `test_unread_messages_do_not_grow_without_bound` and `test_an_agents_files_do_not_grow_with_what_is_passed_on` show it.

**Test.** `test_a_long_history_is_cut_back` in `tests/faults/test_bounds.py`, and `tests/cli/history_test.cpp`. The former used to wait
for a job save, which its job makes only after minutes, or which it read from the status of the run before. It now waits for the cut,
and asks for 40 MiB in place of 130.

**A race in that fix** failed `HasEachLineOfManyWritersOnce` in 3 of 240 runs. Whoever had cut the file moved its last lines with a plain
append, to a file that could be replaced in its turn. They now take the way of all other lines, and 1,040 runs passed.
