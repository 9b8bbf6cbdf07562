# The ring and the offices, on real machines

**The question.** The [storm of leaders](storm-of-leaders.md) was seen on 456 real hosts, and its cure only in the simulator and on one host. The simulator's cost of a message is fitted, and its result is sharp: 150 µs gives one eviction, and 200 a storm.
So only real hosts can tell whether 4,096 agents now start, step and finish with no live machine evicted. One host cannot hold them, and fewer than about 450 would have more agents on a core than the run that failed.

The same machines can also tell what `coast` waits for once its cuts come from the cost, which 12 machines do not show.
