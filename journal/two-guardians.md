# Two guardians, and who gets longer at a start

## The problem

A silent crash is to be noticed within a second. The [ring](storm-of-leaders.md) gave that up in four cases, and one crash on a crowded host could still set off a chain of evictions.

| case | took | now |
|---|---|---|
| the machine's partner, its only guardian, is lost too | 1.3 s | The next seat's machine guards it as well |
| over two such machines | 4 s | The same |
| another machine is a suspect | 0.25 s more | Pulses come every 150 ms, not 200, so the leader waits at most 0.2 s for the other case |
| the run's first workers are starting | 2 s more | Only if the accuser has been short of a core |

## What it gains

`CrashesInARing` crashes a pair of partners and up to three others in a pod of 64, while its workers start or step. With 240 seeds, all were evicted within a second each time.
With pulses every 200 ms, one seed of 240 failed: its crashes were noticed too far apart, and the first view began the other case afresh.
A member now has 28 pulses a second, in and out, where it had 11.

A report that is just due could convict a machine after 0.6 s, sooner than its guardians. It now gets 0.2 s more. That made no difference in this test, and spares the leader trials of machines that are a little late.

## Who gets longer

A host that stalls for a second cannot be told from a crash. But an agent can tell that its own host is short of cores: the kernel counts how long each thread has queued for one. A pause adds nothing to that count.
If that was over a tenth of a second in any second of the last minute, and the pod's workers are starting, it gives the others 2 s more. That now holds in later views too, where the chain began: each new leader was starved by the restart that its own view had caused.

| other evidence | why not |
|---|---|
| agents on the host, from `--peers` | Small fleets give no such list, and it tells nothing of other work on the host |
| late turns, or near misses | Pauses cause them too, so each pause would slow the notice of the next crash. And a start has had none yet |
| the load average | It ignores which cores the agent may use |

It rests on the accuser's host, and not on the suspect's. So it helps where all hosts are crowded, and not where one is.

`one-crash-sets-off-a-chain-of-evictions` has 64 real agents on two cores. In 10 runs of 10, at a load of about 300, its crash evicted no live machine, where two of ten had had chains. One run evicted a machine before the crash. The longest stall after the crash was 18 to 26 s in most.

## A file that took ten seconds to find

After a crash in every pod, the simulator once took 10.9 s until all were protected. The spare shared a domain with the seat opposite, so the lost seat's partner and third holder both moved, and no due holder had its file.
The search then asked all 128 machines of two pods in their order, five a second. It now begins with the opposite seat, and goes on from the seat's own place. This was older than the guardians, and showed because they changed the random draws.

## What failed

**Tips that follow from tips.** If both guardians of a machine are lost with it, the leader could look into the wards of each suspect. But each step down such a chain costs 0.1 s, and two partners guard each other, so neither has *only* suspects for guardians.
A rule for the wards of *any* suspect would give sound machines 0.4 s to answer, just when the pod is in trouble. Such a crash takes both copies of a save anyway, so we left it to the reports.

**A wrong test cost three guesses.** Its job had one level, and its workers reported two, so the leader dropped their reports as malformed.

## The simulator's limit on a standstill

Seed 7752 stood still for 47.3 s, against a limit of 45. Storage stalls from 0.7 to 35 s, and two keepers crash meanwhile, so most pods never get their views. The job halts a cut-off after the stall, at 41.8 s.
A halt travels through each pod's first two machines. One pod has only another machine seated, so nobody tells that one, and it ends by itself at 47.3 s.

The check had allowed two cut-offs after every stall. Now the run must reach its halt within the usual 45 s, and only then do the others get a cut-off in which to exit.

## Left: 300 messages a second

A leader of 64 has about 420 a second while its pod steps: 190 for its ring's reports and their answers, 90 for a save, 70 for bulletins, and 60 for deputies and wards.
Only rarer reports would bring that under 300, and a lease cannot outlast a longer gap. They would need leases on demand, and saves that are aimed by positions 1.6 s old.
In the real run of 4,096 agents no leader was evicted, and none was among the twenty whose turns were latest.
