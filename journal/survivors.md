# What a crash costs, and who replays

## The problem

A crash cost the job 10 s at `quarter`, and 2.3 to 2.8 s at `box`, which is no less than it cost MPI. The targets are 3 s at the median and 6 s at worst.
The whole fleet soon waits for the lost box, so the cost is

    detection + restart + (the age of the newest save that counts) / the speed of the replay

## Where the time went

These are from `events.jsonl`, and for `heavy` from `perf` samples in slots of 0.2 s. `box` ran `wet` on an idle host, with one leg in a superstep of 0.65 s, and had 24 crashes in three runs.
`heavy` is one traced crash of `noise`, with three machines and a spare on four busy cores.

| seconds | `box` | `heavy` | the least that is possible |
|---|---|---|---|
| detection, the new view and the first orders | 0.43 to 0.71 | 0.64 | 0.6 to 0.7, which `--dead-after` sets |
| fetching the save, beyond that | hidden behind detection | 0.7, since the spare had fetched the wrong save | 0.1 on one core |
| until the first superstep has ended | 0.5 | 0.9 | that superstep, and 0.15 to copy 512 MiB |
| the rest of the replay | 0.6 | none here, and 3 at the median | half the gap between saves, and one copy's time |
| the copies are whole again, beside the replay | after 0.1 to 1.3 | after 1.9 | |

A save stalled `box` for 9 to 18 ms, so by Young's rule one was due about every second. They came every 2 to 3 s. **The interval was set by how lines are named, and not by what they cost.**
The root aimed at least two supersteps ahead, and only once the last line counted. Pods then took their supersteps for long, and saved alone in between, with their logs.
And the expected gap of 200 s outweighed the first seven crashes of a storm.

## What was built

1. **A line at the end of every superstep.** A stencil's superstep has several rounds, evenly spaced. The root counts them, and names the end of the present superstep while two legs or so are left
   (`SavePointPicker::Legs`). A pod with no supersteps of its own to save at waits for lines. Programs whose rounds come together at the boundary are aimed at as before.
2. **A storm shows in its second crash** (`CrashRate`). We also tried to count crashes 3 s apart as two, in place of 10 s. A burst through all pods then passed for a storm, so that was taken back.
3. **Survivors keep their state.** All of a stencil's traffic is in rounds of the job, also between pod-mates, and those are logged. So only the lost seat needs a replay.
4. **The spare** fetches the save that the pod will start from, and no longer the last that counted. It keeps room for two saves backed by memory, since page faults took about half of its time in the fetch.
5. **A stencil's save** shares unchanged pieces with the last, such as the copy of `keep`, and is copied and loaded on several cores.

### The rule for survivors

This was the first rule. [survivors-everywhere.md](survivors-everywhere.md) has the one that replaced it.

Each seat decides by itself. If it has had no part in a round of its pod since the save, no mate's replay can need more of it than its log (`SeatWorkers::can_outlast_rollback_to`).
Its workers are suspended from the new view until the first orders, and what they say is set aside. They go on if the view keeps their log of observed values, and otherwise start again.
A survivor keeps its part of a torn line, which becomes whole when the replay gets there.

| option | verdict |
|---|---|
| The leader decides for the pod | It needs a new field in reports and orders, and gains nothing: any mix of kept and restarted seats is sound. |
| Let the workers run through the change of view | A value that is observed before the ruling on the logs could be dropped while the worker still has it. |
| Log the pod's own rounds too | Then all programs would gain. But halos at every step would be kept, where today their memory is reused while it is in the cache. Not built. |

We nearly missed that collected files are ordered by view before position ([results-by-position.md](results-by-position.md)). A replay's older write would then beat a survivor's newer one.
Over ssh and Slurm, agents note writes even without `--collect`, so there the whole pod still restarts. To lift that, the agent must confirm that the worker has written no file since the save, and give it the new view.
A collective since the save restarts the pod too, so a forecast with a chosen time step gains only if no review lies between its save and the crash.

The simulator's random programs seldom leave a pod's rounds empty. So seeds from 10¹² on run a program that swaps as a stencil does, and checks packets, observed values and lines.
1,600 such schedules passed, with about two kept seats in each. Two later tripped the check on restarts, which did not know that a pod that resumes short of machines hands ranks back.

The full run of 10,000 random programs then found a real bug, in seed 1639. A survivor passed the job's last round just after the new view. Its word that it was done waited for the new partner to have
its observed values, so its exit came first, and failed the job. That word no longer waits.

## What it gained

`bench-uneven` plays machines whose kernel sleeps, so a replay cannot borrow idle cores. It has next to no state and no digest, so it shows the protocol's share alone. The three builds ran side by side on four busy cores:

    polder-bench local 'polder,tiny,wet,storm,gap=7,seed=41,shape=4x3,machines=12,spares=2,limit=62,digest=0,command=bench-uneven --cells 2650 --steps 12000 --pauses 0 --seed 41'

| seeds 41, 42, 43 | wall, s | crashes | s for a crash, by wall time | the harness's "lost": median; worst |
|---|---|---|---|---|
| pauses only | 38.7, 40.5, 41.4 | | | |
| before | 48.3, 53.8, 52.1 | 6, 7, 7 | 1.6, 1.9, 1.5 | 1.7, 1.9, 1.6; 2.3 |
| all but survivors | 44.8, 47.1, 51.0 | 5, 6, 7 | 1.2, 1.1, 1.4 | 1.0, 1.1, 1.0; 2.3 |
| and survivors | 44.7, 45.7, 48.9 | 5, 6, 7 | 1.2, 0.9, 1.1 | 1.0, 0.9, 1.0; 1.5 |

"Lost" leaves out the part of a superstep that was under way, so trust the wall time. "Before" also has the older way to the control store. The second change was not timed by itself, nor was the fifth.
The flood itself, on 1,200 cells square, gave the calm digests through 15 crashes on `wet` and 6 on `basin`, with both survivors kept each time.

**What showed no gain.** On an idle host, three runs of each build in turn:

| "lost", s | before | after |
|---|---|---|
| `box`, `wet`, with one leg in a superstep, so that the first change did not act: median of 8; worst | 2.0, 1.7, 1.8; 2.8 | 1.7, 1.8, 2.0; 3.1 |
| `heavy`, `churn`, two cores a machine: mean of 2; worst | 4.1, 2.7, 4.2; 5.6 | 4.1, 3.5, 5.1; 5.7 |

Those `box` runs were ended after 50 s, and have no digest. On even cores a lone replay is no faster than a pod's. At `heavy` the pod had its copies again after 0.4 to 1.2 s, against 0.3 to 1.3 s, which is no gain either.

## The bytes of a save

`bench-heavy --noise --mebibytes 256 --steps 50` on three machines, with a save every four steps: 8.9 GB in 11 saves, on 2.1 GHz Xeon cores. A large halo takes the same way through the agents.

| CPU seconds for a GB | | the least that is possible |
|---|---|---|
| the worker's copy | 0.15 | the same |
| its digests, of the pieces and for footprints | 0.4 | half of that, without the footprint of all updated cells |
| AES-GCM, both ends | 0.71 | probably under a third, with the vector AES instructions that OpenSSL 3.0 does not use |
| the kernel, both ends | 0.52 | 0.13 is its two copies |
| the agents' own copies, to and from OpenSSL | 0.26 | none, with TLS in the kernel, which this host lacks |
| the agents' main threads | 0.4 | |

So 512 MiB that cannot be squeezed cost about 1.3 s of a core, where the pod's estimate was 0.1 s. With one core a machine, Young's interval under `storm` is then 7 s, and a crash of 3 s would cost more than it saves.
The largest copy was not the save's. `update()` copies its cells in every superstep, in case that leaves its loop. That took 8 s beside 9 s of real work, and is why such a machine holds 6.1 times its state.

On `coast` with 16 million cells and six machines, the machines' peaks added up to 5.2 times the fields and records, without etcd, in one calm run. Saves and logs were 0.6 of that and agents 0.5. The workers had 4.1,
of which the stencil's two buffers and the ground are about half. The target is 4.

## Not built: sharing the replay

With a save's cost C, a gap M between crashes and a replay that is k times as fast as the steps, saves and replays take at least √(2C / kM) of the run.
On real machines C is about 0.4 s, nearly all of it for the bytes on the wire. Under `kestrel` that gives 6.2% for k = 1, 3.6% for k = 3 and 1.5% for k = 16, and detection and restart add about 1%.
**So there a goodput of 97% needs about ten machines to share the lost box.** Survivors that stay alive are the first half of that. The rest:

1. The partner hands each helper the saved chunks of one part of the lost box. The helpers are the waiting mates and neighbours, which are linked to it already.
2. They load that ground, and step their parts as a small stencil of their own, whose outer packets come from the logs.
3. They hand the cells to the spare, with what `watch` has collected and the packets that the lost seat had sent, which its log must have again.

The results are pure, so a helper that fails costs only time. What stands in the way is that the state behind `watch` and `settle` is the worker's, and cannot be merged.
