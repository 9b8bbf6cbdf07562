# A line is reported once everybody knows that it counts

**The problem.** The independent checker saw a superstep run again after it had been reported as saved. A pod's
leader froze as a line completed. The root committed the line and reported it. The new leader had not heard, started
from the older save, and 10 ms later jumped ahead to the line. The simulator's check excused this for lines. Without
the excuse, 5 of the first 1,500 schedules failed.

| option | flaw |
|---|---|
| Start from any whole line | A line holds no log. If it never counts, a pod that replays may need what this one sent before it |
| A new leader with such a line waits for the root's word | One crash in every pod can take the root just after it has committed and reported. Then nobody knows, and the wait has only delayed the recovery |
| Report a line only when every member has said that it knows | The report comes one round trip of the leaders' tree later |

We built only the last, and it has since become [the rule for every save](which-save-counts.md). Members already told their leader their base, and a new leader hears all members before it
starts, so any survivor brings the news. Committing, trimming logs and recovering are unchanged. The status, the `save`
events and job saves wait for the answer. With that, 10,000 schedules pass the stricter check.

A pod can still start from the older save and then jump ahead, if it had not heard of the commit. No user has been told
of the line by then. The checker had counted that second start as a move of ranks, and so had none left to allow for the
real one. It now knows a move by its change of seats.

## A job save is reported once every record names it

The root reported a job save as soon as its files were synced, and each machine wrote its record afterwards. If the power
failed in between, a minority with no whole save took the job for one that was never saved, and started it anew.

Now the files make it count, which frees the save before. Members then record it and say so, and the status, the event and
a stop wait for all of them. That costs one synced write and one round trip of the leaders' tree. A majority of the records
would not do: the minority that starts anew could be the rest.

A halt cannot wait, and cannot name the last reported save either, whose files may be deleted. It names the newest that
counts, provided that every record names some save.

The planner still lets whole files overrule the records. Disks that 0.1.0 left need that. So do those of machines that
left the job between writing a save and recording it.
