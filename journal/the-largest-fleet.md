# The forecast on the largest fleet

**The questions.** Do 4,096 agents finish `coast`, now that [the store's news are paced](the-ledger-at-scale.md)? And does what [112 machines](waiting-on-real-machines.md) have gained hold on 448, against the release and under faults?
One host cannot hold so many agents, and fewer than about 450 hosts would put more on a core than the run that failed.
