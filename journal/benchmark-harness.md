# One launcher and one fault schedule for all contenders

## Starting MPI

The peers must run on machines with no remote shell, freeze as whole machines, and start again within a
second of a silent crash. `mpirun` gives none of that: it needs a shell, and waits for a frozen rank for
ever.

MPICH speaks PMI-1, a line protocol that only exchanges addresses. One server for the whole job would
cost each rank a round trip for every other rank, which is 384 of them at 2 ms at the largest size. So
each machine's launcher answers from its own copy, and launchers exchange their entries in one batch at
each barrier.

The first guess was that Open MPI could not be started this way, since it wants PMIx. But Debian's
build has a plugin for the Flux scheduler, which loads any PMI-1 client library. A client of 100 lines
was enough, and both libraries now meet the same launcher, heartbeats and injector. That matters: on
`hot`, with 8 ranks as 4 machines on one busy host, one-sided calls took 4.1 ms a superstep with Open
MPI and 17.9 ms with MPICH (p50 of one run each). With MPICH alone, the peer would have been too easy.

## Whom a fault hits

A schedule that names hosts would treat contenders differently, because each chooses its own spares,
and a crash of a spare costs nothing. So a fault names a share of the work, and hits whichever machine
has that share. Each machine can tell that from its own status, so injectors need no messages.

## Timing a recovery

Each `polder status` starts a process, which would steal time from a two-core machine if all asked ten
times a second. But every machine knows the schedule. Only the victim's next pod-mate watches closely,
from the crash until the pod is back at the step that it had reached. The others look every 3 s.

## Runs in turn

Fixed time slots would need no coordination, but would idle every machine for the rest of each slot.
Machines instead tell the last host when they are ready and when a run has ended, and it answers with
a time of day. A run that reaches its limit still reports its step time, if its program counts steps.

At first each machine kept its own record, and all had to be copied to one place before any figure was known. Each now sends
its record with the word that it is ready, so the last host has the table as soon as a run ends.

## Ratios within a round

The first reports set each run against the fastest calm run of the day. The machines' drift, a quarter within half an hour,
then went into the ratio: two runs of one commit had goodputs of 96% and 87%. The peer also had Polder's shape and exchange interval,
which made it look 1.2 to 1.3 times as slow as Polder, where its best setting was up to 1.75 times as fast. So now contenders take turns,
every second round runs backwards, each lead is over the fastest MPI run of its own round, and the kernel's rate is measured on all
cores between rounds. A share of that roofline cannot be raised by a poor peer, nor by being slow when calm.

## Following a program that chooses its own supersteps

The flood model once took one step in each superstep of a pod, so `polder status` gave its steps. On the stencil library a superstep is the
job's, and holds any number of steps. The step time is therefore the time from the end of the first superstep, which sets up, to the digest,
over all the steps. The start is the last look that still showed it unfinished, so a late sight counts against Polder.
