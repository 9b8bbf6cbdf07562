# The simulator

## Programs are written out in full

A random program could be a syntax tree that both the interpreter and the workers execute. Then the
interpreter must run ranks side by side, with coroutines or a program counter, and is no longer easy
to check by eye. We generate instead: the generator walks the groups one after another, asks the
interpreter what each read returns, and writes a flat script. A branch on a reduction becomes a check
of the reduction, followed by the branch that it picks. A run stops at the first wrong read, so
nothing is lost. The interpreter shares no code with the worker library, and the two agreed from the
first run.

## Copies are counted from outside

Asking the protocol what it holds would test its beliefs against themselves. Every piece that enters
an agent is swapped for an alias that only this agent has, and the agent holds the piece while the
alias lives. The checks need no hook in the protocol, and neither do the planted bugs, which rewrite
letters on the wire. Patches would have gone stale with each change of the code.

Our first missed duplicate, a parcel delivered twice in one round, failed none of 300 schedules: the
worker keys parcels by sender. The plant now delivers it in the next round.

## Faults aim at kinds of moment

Most effects are heartbeats and batches, so a random time almost never hits a file write or a view
change. A fault first draws a kind of input, effect or message, and then a small ordinal.

## The cost of a schedule

The profile is flat. The allocator takes a fifth, and no function of ours over 3%. Most of the work is
heartbeats being encoded, checked and decoded, and skipping that would take the codec and the inspector out
of the test. So the code stayed, and long campaigns use a different build. For seeds 1 to 100 on a busy
host, the release build took 4.5 s of CPU, and 2.4 s with link-time and profile-guided optimization and
mimalloc. Mimalloc alone gained 7%, and tcmalloc was 2 to 17% quicker still. Free lists with no locks in place of
tcmalloc, with a fresh profile and a static C++ library, gained another 4%: 6.4 s against 6.7 s for seeds 1 to 300.

We tried again after the protocol had gained routing, observed values and more checks, and hoped for a factor of several. We got 1.5, and a sixth on top. These are CPU times on a host
with a load of 140, where a core's other thread is always busy:

| 400 schedules from seed 5000 | ms each |
|---|---|
| `b2200c5`, release build | 107, 103 |
| `cd475d9`, release build: more protocol, but no whole status after each turn, and no copies of members to find a partner | 110 |
| `c4dbb05` by `scripts/build-campaign`: link-time and profile-guided optimization, and tcmalloc | 76, 70 |

Huge pages for the heap then took 100 schedules from 7.2 and 6.0 s to 6.3 and 5.0 s. A schedule has about 7,000 messages, and no function takes over 3%. The dearest tenth of the
schedules take 46% of the time, mostly by saving at every superstep or with a tiny log. Making those rarer, or passing letters unencoded, would check less.

## What it found

Seeds are those of the build that found each bug. Any change of timing gives a seed another run.

| seed | bug |
|---|---|
| 87 | A silent machine held the only copy of a save that did not count yet, so it could never be evicted, and one crash halted the job. |
| 91 | A resume counted files on machines that became spares, and spares served no files. |
| 125 | A middle level's log named a save at a level that had stopped stepping, and grew without bound. |
| 150 | One lost letter left a machine to halt after the job had finished. |
| 356 | The start-up grace was longer than a short cut-off time. |
| 846 | A job save had two copies where the next pod had no third domain. |
| 1557 | Pods with room in their logs ran past the line that a full log was waiting for. |
| 4361 | Greedy seating left a pod with two domains, so a resume was refused on the same hosts. |
| 6736 | A new root went by stale positions, and dropped a line that was about to count. |
| 8474, 9454, 26661, 84899 | A spare, a member without the plan, or a leader without its view never exited from a dead run. |
| 14363, 29334, 50801 | A machine that went by another view than its mates called its files whole, and a job save counted with two copies. |
| 15075 | A spare that had just become leader evicted the holder of a last copy across a short cut. |
| 27665 | A new leader halted at once, just before it would have heard that a line it held had counted. |
| 29206 | A drained leader that had not heard of the next view halted a healthy job. |
| 30777 | A drained machine's last report listed a line that only it held, and the job waited for it without end. |
| 31065 | A pod whose base was past a line called it missed, so full logs waited for another. |
| 31938 | Repeated misses sent the next job save a million supersteps ahead, and a stop hung. |
| 3352, 45067 | The old records of machines that had left sent a saved job back to its start. |

A campaign of further seeds, with three new kinds of fault or check, found these. One in 100,000 is too rare
for CI to meet again, and a seed means nothing to the next build, so most have a scripted test in
`tests/protocol`.

| seed | bug |
|---|---|
| 1613, 1359877 | The root died between telling its peers of the end and telling the store. A spare that had just been seated halted the finished job. |
| 5620 | A resume left the last run's machines as spares, and after a power cut they resumed from their old save. |
| 8458 | After a worker's death the agent read an old tray, and aborted. |
| 1425052, 1552304 | Some machines never heard of a view. Everybody answered pulses, so the job neither moved nor halted. |
| 1548489 | A root that had been replaced had the last word on where to resume. |
| 1568816, 1757329 | A machine that heard of a stop before the plan exited alone. |
| 1608949, 1675060, 1956115 | Under an overload, a pod that was still restoring its copies evicted the last holder of a save that counted. |
| 2035275 | With `--without-majority`, the first stale disk to come decided the resume, 4 ms before a newer one. |
| 1614870 | A pod was `protected` before its publications had two copies again, so its next crash stalled other pods' reads. |
| 2252710 | A pod evicted the last holder of a line that it had announced, and a root that woke from a pause committed it ([evictions](evictions.md)). |
| 2086809 | A seat that moved in a resume was on neither disk when the power failed, and the job lost its majority ([the majority](resume-majority.md)). |
| 10108568, with `--favour` | The answer to an eviction was lost and the suspect woke, so a pod never learnt of its own new view. A spare in the next pod did, and no job save could count. |
| 10500458, with `--favour` | A root reported a job save as it was cut off. Its successor halted before it had counted that save, and had the last word on where to resume. |
| 3268647 | One old disk among blank ones had the last word, although a later run had gone on from a newer save that it held. |
| 1275 | The same, where that disk named an older job save and not none. |
| 3342559 | A reader went by a pod's view from before its last crash, so at the next one it waited for two silent machines. |
| 3503491 | Publications that were handed to a replacement joined its log unnoticed, so a round was delivered before they were spilled. |
| 4351800 | A crash tore two lines of a fixed interval, and the only pod went on from a pod save beyond both. The root passed over only lines that it had named, so the workers waited for ever for one of these. |

The campaign for a million found six more. Each has a scripted test that fails without its fix.

| seed | cause | fix |
|---|---|---|
| 20147981, with `--favour` | A pod had more machines than seats. Those that a new leader heard held no image of a line that counted, so it knew of nothing at stake, and evicted the last holder. | It waits unless some member's word rules such a save out ([evictions](evictions.md)). |
| 16945; 21022281, with `--favour` | A survivor's rollback put the save's publications back into its log, even those trimmed since, and the log passed its bound until the next orders. | A start skips what is below the floor. |
| 27006473, with `--favour` | After a cut nobody asked a machine again, so it never answered. It stalled within 3 s, and the two silences added up to the cut-off. | A seated machine that owes an answer is called until the question lapses. A shorter lapse would only have made the sum rarer. |
| 13259, 26657 | After a move and a crash, a new leader had an older save to start from, so it did not wait for the leaving machine. That then left with the rest of a line that counted. | It waits for that report whenever a newer save may have been promised. |
| 29014065, 29054123, with `--favour` | A pod on two machines swapped one for a spare that had just frozen, and was left on one. | Only a pod of three domains swaps. |
| 31065956, with `--favour` | The store committed the eviction of two machines, and its answer was lost. Both woke, and the pod counted a line in a view that was over. | After such a proposal the leader counts nothing, and sees the view out ([evictions](evictions.md)). |

Four of the six showed only with `--favour`, which had two thirds of the processes.

The scale mode showed every leader calling all machines of up to nine pods at start-up: 576 links on
one machine in a fleet of 1,024, and 88 once it waited for their leaders to speak.

A power cut could come after a job's first job save was reported and before any record named it. A run with no job save
needs no majority, so a minority went on from the whole files, and saved again. The old majority then came back, knew
nothing of that, and resumed from the older save (seed 4342130). Now any resume from files needs a majority, and
[the records come before the report](reporting-a-line.md#a-job-save-is-reported-once-every-record-names-it).

The power failed 55 ms into a job of one seat on five machines (seed 540032 at `8998bfc`). A partner had written the first
save's only file, and the seat's own disk had not yet synced its first record. The resume found whole files and no majority of
seats, and asked for `--without-majority` although every machine was there. The planner cannot tell that from a seat that runs
elsewhere, so a new job's workers now wait for the record. A replacement's do not, since a busy disk would slow each recovery.

Campaigns after [saves came to count in one place](which-save-counts.md) found these.

| seed | cause | fix |
|---|---|---|
| 3101819, with `--favour` | A relay that was cut off one way still seemed alive, and every try of a read went through it. | Later tries take the grid's other corner. |
| 5001066 | A replaying pod's own save was a line that no other pod had. It also held a later line, and only the newest could be detached. The next line waited for ever. | Its own is detached first. |
| 5009129, 5028809 | A move and a crash left a pod with newcomers only. They knew of no observed value, so they did not say who had held the logs, and the leaver's were not trusted. | All say so. A pod of two domains no longer swaps. |
| 5112975, with `--favour` | A report from before the first orders listed a part of a torn save, and the next report was lost. The same save, taken again, counted with one copy of that part. | Nothing counts until every member runs. |
| 6004298, and 5 more | Pages that a line had shared were left out of the log's size, and so were never spilled. | They call for no save, but count for memory. |
| 100025751 | A former member was named as the source of a log of observed values, and died before it had sent that. Another had it too. | The leader makes a new view, and rules again. |
| 110039611, 110047226 | Two crashes took both relays between a reader and a live holder. The read waited 0.75 s, until their eviction. | A late try goes direct if both have been silent for 150 ms. |
| 5028508 | An evicted machine that knew of no job save began again with blank ones, under the job's old id. The check for two resumes took that for the same job. | The check tells them apart by their runs. The shared id is a fault that is left: see below. |

## What it found that we left

- A root that prints a line and is then evicted across a cut has that line printed again (seed 188242).
  Its pod cannot tell it from a root that crashed before printing, so the choice is between a repeat and a
  loss. The check was wrong. It was wrong in the same way when that root printed second, from the letters that the
  cut had held up (seed 3173802).
- A machine that booted on a full disk was evicted, and its pod restarted "although no fault hit it" (seed 30055908). The check was
  wrong: it took the fault to end with the agent that it had hit first.
- A job that [began anew](bugs/spare-without-voters-lends-a-job-its-id.md) took the mark of printed lines from a spare's disk, and rightly went on
  with the next line (seed 30165561). The check looked for a mark only on seated machines.
- If blank machines make a full set before any machine with a record has come, they start a new job.
  They have no way to know of the old one. A machine that holds its save refuses to join them, so
  nothing is deleted.
- The protocol does not know whether a lost keeper has a successor. The agent does, and holds back
  `protected` until then, so the simulator spares the other keepers meanwhile.

## What it missed

The checker in `tests/promises`, which knows only the promises, found two things that the simulator's
checks allowed. A resume could start from a save that had been written but never counted, after a halt
that had named an older one (seed 8902). The root then marked its record as it halted, until
[halts began to write newer saves on purpose](endings.md). And a pod whose machines had all been replaced started again from nothing, and
called itself protected, before it halted (seed 8901). Each view now carries the pod's base.

## The checks in full

Each schedule has one to six faults, aimed at the Nth input, effect or message of a random kind. Within the promise, a pod's next crash
waits until it is protected and a lost keeper is replaced. A job that halts is resumed until it finishes, often on another number of machines, with late hosts, old, blank and foreign disks, or an archive. The agent's own code, TLS,
etcd and two resumes at once are left out.

Half of the protected schedules look their pods up, as a fleet of over 256 machines does. Half of all schedules send their
scattered traffic through [relays](../docs/architecture.md#routes).

| promise | check |
|---|---|
| saved means held twice | When a leader reports a save, each rank's pages are in the memory of two domains. A job save's files are on three disks in three domains, as far as crashes have left a pod and the next so many of each, before any record names it, and every seat's record names it before it is reported. The simulator tracks the bytes itself. Within the promise, no worker starts from before a save that was reported. Beyond it, a halt must follow. |
| nobody leaves with a last copy | When a drained machine exits with 0 it has no seat, and the others have every copy of the reported saves. |
| saves survive | Within the promise the job never halts, and no pod starts before a pod save that it reported. No pod reads as protected while a machine that it has lost still votes. |
| exact reads, each write once | Every read, and the final state, equals the interpreter's. |
| crashes stay local | A pod that no fault hit starts its workers once. Without loss or cuts, its reads wait under 600 ms. |
| halting | A resume starts from the reported job save or a later one, if its files are left. After a cut that lost nothing, it starts from the last save in memory. No job takes a disk with another's save, or resumes without its voters. However the disks are parted, only one side could resume. |
| output | Lines come once and in order. Only a lost root's last second may be repeated. When a line is printed, all that was observed before its round is on two disks or more, and in the archive. A resume that has one of them observes none of that afresh, and one that has none prints the line again. None lies beyond a stop's save. |
| logs | After every turn, a machine keeps in memory at most the budget and one superstep's traffic of the seats that it has. It spills no more than [the guarantees](../docs/guarantees.md#logs) say. |
| progress | Some worker gets further every 45 s, until all agents have exited. |

## The planted bugs

`--plant NAME` tampers with what goes into and out of the protocol, to show that the checks catch it.

| name | bug |
|---|---|
| `early-count` | a save counts before its copy exists |
| `early-sync` | a file counts before it is written |
| `early-leave` | a drained machine leaves before its files are copied |
| `early-trim` | a log is trimmed before the save |
| `missed-duplicate` | a resent batch is taken as the next round's |
| `stale-version` | reads get the version before |
| `hidden-stranger` | a disk with another job's save is offered as blank |
| `hidden-save` | disks are offered without their job save |
| `hidden-causes` | a resume is not offered the cause logs |
| `early-causes` | lines are printed although the disks' cause logs do not reach them |
| `hidden-fork` | each link claims to have seen all earlier runs to their end |
| `every-vote` | each disk casts all votes |
| `shared-domain` | two copies on one host |
