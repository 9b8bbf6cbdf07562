# A line that a halt wrote without its log hid the same save with one

**Found by** simulator seed 120199397 at `c7476ea`, traced on a build of that commit.

**How it showed.** A job resumed from 0, although its halt had lost no copy of save 2.

**Cause.** Pod 0 had added its logs to line 3, while pod 1 was still at 2. A machine that the cut had evicted from pod 0 still had
the bare line, and its halt wrote that under the same name. The planner takes the shortest log of any file, so it found that pod 0
could not serve pod 1, and stepped back to a save that pod 0 had dropped. The first guess, a program that observes, was wrong. The
seed passed later only because it drew other faults.

**Fix.** The planner leaves out a bare line if a disk has that seat's save with its log. A machine does not use a bare line of its
own unless the plan names it as a holder.

**Cost.** Such a machine fetches the image.

**Test.** `Planner.PrefersASaveWithItsLogToTheSameLineWithout` in `tests/protocol/planner_test.cpp`. The machine's half has no
test of its own.
