# One rule for a sick machine

## The problem

0.3.0 survived a machine that died, but not one that lived and could not work. Measured there on 6 to 29 machines:

| fault | 0.3.0 |
|---|---|
| one machine's workers get SIGBUS | status 1 within seconds, with two spares idle |
| they are killed for memory | five rollbacks, a halt, and a resume that seats the same machine |
| one worker hangs | all wait for ever |
| one disk gives errors; hangs | all pods halt, for 6 s; 94 s |
| one machine stalls for half of each second; has a link of 1 Mbit/s | half; a quarter of the pace, unnoticed |

Each had its own mechanism or none, and only a slow processor ever moved a seat.

## The rule

A machine judges itself (`src/protocol/membership/triage.hpp`). It proposes a view in which it is the leaving member, hands out its copies as in a drain, and returns as a spare that is kept out
(`quarantine.hpp`). The view carries the symptom and its place. The same symptom at the same place on a third machine is the job's, or on a second that the pod cannot do without.

| choice | options | why |
|---|---|---|
| who remembers | a list in the store; the root; **the agent** | A list is one more key that 4,096 machines watch, and dies with the store at each resume. The agent outlives both. It forgets if it is restarted, which is what a repair should do |
| how it stays out | sleep outside the run; make no offer; **a bit in its letters** | A sleeper misses the job's end, and its vote and files are missed in a resume. With no offer, a pod on one machine would halt beside it. That matters on an overloaded host, where sound machines are evicted again and again |
| how the seat moves | a planned drain; an eviction; **as the leaving member, at once** | A drain first saves, which dead workers cannot do. An evicted machine is let go before its files are replaced |
| a place | a position's ordinal, as before; **the rounds sent** | A save moves the ordinal, and the second try need not save where the first did |

**A relapse is no witness.** Over 30 hours, machines that stay sick gather among the spares. One would then replace another, both would die at the pod's start, and the job would fail. So only a machine with a clean
record speaks against the program. [Three](bugs/two-sick-machines-end-the-job.md) machines that fall sick for the first time at one place still fail the job, and it keeps its save.

**After one failed write, no later one counts.** The protocol takes answers to writes in order, and used to halt at the first failure. Now the machine lives on for a moment, and a later success could have passed for the earlier write.

A bug in the program now costs one more rollback before the job fails.

## Errors that the program meets

Up to `40150740` the rule covered only workers that died. One that *said* what was wrong ended the job, with spares idle: 3 of 3 forecasts for two seconds of low memory on one machine,
and 2 of 2 for each of a read-only results folder, a spare without that mount, and a spare without the terrain's. An error is now a death that condemns its machine at once.

| choice | options | why |
|---|---|---|
| which errors | by `errno`; all failures; **all that the program did not decide on** | Libraries such as GDAL lose the `errno`, and a stale mount has none. But `fail` is documented to end the job, and it is how programs, the tests and the simulator report a wrong value. A second try could hide that. The same goes for a replay that differs |
| a second try on the same machine | as for a crash; **none** | A bad mount stays, and each try redoes the work since the save |
| a mistake in the input | three tries for every error; **count the pod's errors first** | Each of 64 pods would roll back twice and blame two sound machines for one typing error. So a member reports its error and waits 2 s, and three domains with one fail the job at once. The price is those 2 s for a bad machine |
| the message | in each `fault` line; **in an event, the status, and the failure** | It would come three times. The price: if the restart fails for another reason, the first error is only in the events |
| the place of a shortage of memory | the rounds sent; **the pod's save** | Memory is sampled twice a second, so no two machines would agree, and a seat that fits nowhere would go through every spare |
| an input that the agent refuses | always move; **only if it is missing, or no round has left that agent** | Otherwise another pod may hold values that rest on an edited file, and a rollback of one pod would hide that |

**The wrong machine can meet the error.** A spare without the results' mount wrote its drafts of frames into the empty folder beneath, with success, and rank 0 then missed them. Moving rank 0 twice would have failed the job.
So each writer of a draft first looks for the mark that rank 0 has left. It asks only whether the mark exists, since a file server's client may show old content for a while.

A mistake that only one rank can meet costs two rollbacks before the job fails. An error that rests on an observed value comes again on any machine, so the forecast refuses a live file before it observes its rows. Our first version did so afterwards, and the third try no longer knew the reason.
What an MPI program has read is replayed, errors included, so `MPI_Abort` gets no second try.

An agent that cannot allocate now halts only itself, and so counts as a crash. The control store's data leaves a file server, since all three keepers would stall with it. That was tested with a faked `statfs` only.

## Hangs

The limit is 120 s, ten times what the peers took, and ten times the run's longest stretch. The last makes a false alarm rare: it can recur only for a superstep that is ten times as long again.

The first version called a seat busy if it had no round outstanding, and awaited if some worker of its pod was further on. It failed 8 of 500 schedules that favoured sick machines, in two ways:

- A worker may hang after `arrive`. Its round is outstanding, and its peers are not ahead, since they wait to read from it. So a read that its owner leaves unanswered also makes it busy,
  and the leader tells whether any seat of the pod is idle.
- A worker that waits for observed values to reach the disks looks busy, and that wait lasts as long as a hang in *another* pod. A sound machine was moved. Such waits now count as waits.

Then 1,000 of 1,000 passed. Not built: judging by CPU time, which takes a spinning worker for sound and one that waits for a file server for hung.

## Stalls and links

[One measure](who-is-waited-for.md) has since replaced this.

Pings between neighbours would find a slow link on any machine, but add messages to every calm job. Instead reports carry the time that the agent has lost to pauses, and echo the time of the last orders.
The price is that a leader's own slow link looks like a slow network, and is not noticed.

One of 18 runs of the test with a stalling keeper took 191 s. We guessed that its stalls kept the pod from being `protected`. In 20 traced runs they never did, and the keeper was out after 13 to 22 s.
Most of the test's time comes after the swap, and grows with the time before it. But a stalling **leader** took 27 to 29 s, because it timed itself by the protocol's clock, which stands still in its pauses.
Lag is now timed with the pauses. And a machine that lags may go once its pod has been `protected` in that view, since its longer stalls could make the store read fragile. That one run of 191 s was not reproduced.

## The simulator

A fifth of the schedules have a sick host, which stays sick until the next fault, so that it can be seated again. Each ailment comes at most once in a run: 5 of the first 500 schedules had two bad disks in one pod
with no job save between, and halted as the rule says.
