# Two leads that were left as they are

Both were judged by reading.

**A drained spare that has not heard the plan leaves at once.** The plan may count on its files. But the machine cannot know that a run
will ever begin, so it cannot wait for one. It exits with 69, not 0, says that it found no run, and deletes nothing. To the job it is a
crash at the start: other copies serve, or the job halts and the resume names the missing seats.

**The idle supersteps of `take_over`** pass the rounds that the predecessor had printed beyond its save. An accepted change now prints
again from the save, so the usual take-over has none. They are not dead: a save of `cd084d8` can have them in its journal, and must replay
them. The one case that still made new ones [is fixed](bugs/take-over-with-no-save-repeats-its-lines.md).
