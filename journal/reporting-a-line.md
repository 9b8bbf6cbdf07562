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

We built only the last. Members already told their leader their base, and a new leader hears all members before it
starts, so any survivor brings the news. Committing, trimming logs and recovering are unchanged. The status, the `save`
events and job saves wait for the answer. With that, 10,000 schedules pass the stricter check.

A pod can still start from the older save and then jump ahead, if it had not heard of the commit. No user has been told
of the line by then. The checker had counted that second start as a move of ranks, and so had none left to allow for the
real one. It now knows a move by its change of seats.
