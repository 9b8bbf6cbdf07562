# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry
tells of its own time, so names and figures in it may be outdated. [The manual](../README.md#documents) describes the present.
[bugs/](bugs) has a file for each bug: who found it, its cause, its fix, what that cost, and its test.

## Ground work

- [What prior work teaches](prior-work.md)
- [What the code assumes of others](assumptions.md)
- [The baseline](baseline.md)
- [Where the manual promises less than the project's aim](promises-against-the-brief.md)

## Rounds and the network

- [Pods as the unit of rollback, and seats](pods-and-seats.md)
- [The path of a round](round-path.md)
- [Whom to wait for, and the barrier's shape](waiting.md)
- [A pod's step without the agent](the-table.md)
- [The channel between a worker and its agent](worker-channel.md)
- [What the agent costs in a calm run](agent-cpu.md)
- [Links between agents](links.md)
- [Large frames travel on several links](stripes.md)
- [Scattered traffic goes through a grid of relays](routing.md)
- [Saves and halos on a slow network](slow-networks.md)
- [Large calls and the heartbeats](large-calls.md)
- [A protected write crosses two links in turn](two-crossings.md)
- [The job key is a certificate authority](job-key.md)

## Arrays and programs

- [Two buffers, and one chain of pages for each tile](tiles-and-snapshots.md)
- [Scattered writes are published as words, not pages](patches.md)
- [Within a pod, publish only what is read](publishing-on-demand.md)
- [A dense tile is read where it lies](windows.md)
- [Open arrays stay within five states and the budget](open-array-memory.md)
- [What a checked `view(y, x)` costs](checked-views.md)
- [Changing an array's layout](changing-layouts.md)
- [Sums are exact, and rounded once](exact-sums.md)
- [What may stand between two inner loops](exact-re-entry.md)
- [Observed values](observed-values.md)
- [Python's views and loops](python-views-and-loops.md)
- [Writing Zarr from uneven tiles](zarr-chunks.md)
- [A stencil's fields are global arrays](fields-as-arrays.md)
- [Rows, fetches and ghosts](rows-fetches-and-ghosts.md)
- [What an open array must cost](reads-on-demand.md)
- [Saving an unchanged program](program-images.md)
- [The files of a program that knows nothing of replays](files-of-an-image.md)
- [Taking back what an MPI program wrote after its save](taking-back-files.md)
- [MPI's messages on supersteps](mpi-on-supersteps.md)
- [Should plain C and C++ programs be saved as images?](images-as-the-default.md)
- [A user's own model on default arrays](default-arrays.md)
- [`polder check` compares shapes](comparing-shapes.md)

## Saves and logs

- [Logs at the sender, and lines](logs-at-the-sender.md)
- [When to save, and what a save waits for](when-to-save.md)
- [One place decides that a save counts, and one that a pod is protected](which-save-counts.md)
- [A line is reported once everybody knows that it counts](reporting-a-line.md)
- [A save is a copy into warm memory, and is squeezed on its way](copying-saves.md)
- [A machine holds two saves, and no more](five-copies.md)
- [The protocol's size, before and after saves were redesigned](protocol-size.md)

## Crashes and slow machines

- [From a silent crash to the next step](recovery.md)
- [What a crash costs, and who replays](survivors.md)
- [Survivors under every launcher, and what a save really costs](survivors-everywhere.md)
- [A replay and the files that other pods have changed](replayed-changes.md)
- [Whom to wait for, and who gets a spare](evictions.md)
- [Slow machines give way to spares](slow-machines.md)
- [One rule for a sick machine](sick-machines.md)
- [Going on with the machines that are left](going-on-in-place.md)
- [The control store: one fresh etcd for each run](etcd.md)
- [Envoys: how a fleet reaches the control store](envoys.md)
- [What a start costs the keepers](keepers-work.md)
- [A storm of leaders, and the ring that ends it](storm-of-leaders.md)
- [A barrier that follows the pods, and offices on hosts of their own](barrier-by-pods.md)
- [The ring and the offices, on real machines](ring-on-real-machines.md)
- [The ledger of inputs, and the store that died with its keepers](the-ledger-at-scale.md)
- [Two guardians, and who gets longer at a start](two-guardians.md)
- [Whoever the others wait for is swapped](who-is-waited-for.md)
- [Lost packets on kernels before 6.15: not solved](lost-packets.md)
- [Starting short of machines](starting-short.md)
- [One Slurm step for a block](one-step-for-a-block.md)
- [Ending early](ending-early.md)
- [Debugging a worker](debugging-a-worker.md)
- [Losing keepers, and who can take their place](losing-keepers.md)
- [Bottlenecks on the way to 4,096 machines](scale.md)
- [Catching a replay that differs](replay-checks.md)

## Halts and resumes

- [An ending is committed first, and a halt writes what is in memory](endings.md)
- [The majority that a resume needs](resume-majority.md)
- [Resuming on another number of machines](another-number-of-machines.md)
- [Resuming after an upgrade](resuming-after-an-upgrade.md)
- [Resuming a forecast whose program was rewritten](taking-over-a-save.md)
- [One version of a job's code and inputs](one-version-of-inputs.md)

## The command

- [Launching on other hosts](launching.md)
- [Launching as a tree](launching-as-a-tree.md)
- [Status is merged from the machines' own files](status-from-files.md)
- [Output that is slow or fails](slow-readers.md)
- [Trying faults on a user's program](drill-and-check.md)
- [One stand-in for a block](one-stand-in-for-a-block.md)
- [Racks and networks](racks-and-networks.md)
- [Attaching to a run, and adding hosts](attaching-to-a-run.md)

## Stencils

- [The stencil library against MPI, on real machines](stencil-against-mpi.md)
- [Moving a stencil's cuts](stencil-balance.md)
- [The bytes that a stencil sends](stencil-bytes.md)
- [The stencil in Python, and a kernel as a formula](stencil-in-python.md)
- [The stencil library on one host](stencil-on-one-host.md)
- [More slack for a stencil: the deferred heart](stencil-slack.md)
- [How a stencil is cut in space and time](stencil-tiling.md)
- [Running ahead, and planners in a tree](stencil-running-ahead.md)
- [One graph of tasks for a machine's threads](stencil-task-graph.md)
- [Links between distant cells, and grids that wrap](stencil-networks.md)
- [Running ahead, on real machines](running-ahead-on-real-machines.md)
- [Cuts from a census of the work](stencil-census.md)
- [Deep banks, and a reach for each box](stencil-banks.md)
- [Where the schedule, the ring and the launcher stand](after-the-new-schedule.md)
- [What the forecast waits for on real machines](waiting-on-real-machines.md)
- [What a forecast's machines wait for](stencil-critical-path.md)
- [A slope for each side of a box](stencil-reach-map.md)
- [Costs from the sweeps' own time](stencil-timed-costs.md)
- [The forecast on the largest fleet](the-largest-fleet.md)
- [Where the cuts, the swaps and the arrays stand](after-the-timelines.md)

## The flood model

- [How polder-flood reads and writes files](flood-files.md)
- [Rain from a radar, and what a warning needs](flood-forcing.md)
- [Frames during a forecast](flood-frames.md)
- [What an input file means](flood-inputs.md)
- [The flood kernel](flood-kernel.md)
- [A faster step in open water](flood-open-water.md)
- [One pass over a row, and slack water](flood-slack-water.md)
- [A forecast outside its steps](flood-edges.md)
- [A forecast in one advance](flood-schedule.md)
- [A forecast's restart, and the size of its first save](flood-restart.md)
- [The flood model on the stencil library](flood-on-the-stencil.md)
- [Uneven columns of pods, planned once](flood-plan.md)
- [A scenario is rehearsed before its grid is cut](flood-rehearsal.md)
- [Results are written by the workers that hold the cells](flood-results.md)
- [The flood scheme, and its time step](flood-scheme.md)
- [Slack that steps no cell twice](flood-slack.md)
- [Several steps while the rows are in cache](flood-wavefront.md)
- [Hot starts, results so far, and updates](daily-cycle.md)
- [A first use of the daily cycle, from the manual alone](first-use-of-the-cycle.md)
- [The margin in a chosen time step](time-step-margin.md)
- [Exact pod edges, and what the ring costs](exact-pod-edges.md)
- [Local time steps for deep water](flood-local-steps.md)
- [Loading a forecast, and writing its results](flood-loading.md)
- [Gauges and results reach rank 0 through the pods](flood-gathering.md)
- [Starting a forecast on many machines](flood-start.md)

## Testing

- [The simulator](simulator.md)
- [Long runs of the simulator](simulator-runs.md)
- [Checking the promises from outside](checking-from-outside.md)
- [Fault campaigns and recorded histories](fault-campaigns.md)
- [What the fixes since 0.4.0 cost](cost-of-the-fixes-since-0.4.0.md)
- [Running the old bugs' reproducers again](rerunning-the-reproducers.md)
- [Runs under sanitizers, and of the fuzzers](sanitizers-and-fuzzers.md)
- [A quicker CI](quicker-ci.md)

## Benchmarks

- [One launcher and one fault schedule for all contenders](benchmark-harness.md)
- [MPI peers that an expert would write](mpi-stencil-peers.md)
- [What the fixes since `cd084d8` cost](cost-of-the-fixes.md)
- [The figures of `b48aecc` and before](figures-of-b48aecc.md)
- [Earlier figures of reads, writes and large saves](figures-of-operations.md)
- [Lines and files over ssh, under random faults](delivery-under-random-faults.md)
- [Two leads that were left as they are](leads-in-the-protocol.md)

## Ending each kind of wrong answer

- [Nothing is shown before its causes are on disk](causes-on-disk.md)
- [The seeded cases, and two Godunov solvers as a cross-check](flood-cross-check.md)
- [Outflows: the river's slope, and where water may leave](flood-outflows.md)
- [Strides: slow water is stepped less often](flood-strides.md)
- [Wind, pressure, Coriolis and open edges](flood-surge.md)
- [Levees, pipes and breaches, with their ends on any machines](flood-structures.md)
- [What a warning is made of](flood-warnings.md)
- [NetCDF that many machines write](flood-netcdf.md)
- [Ensembles](flood-ensembles.md)
- [Telling when a forecast will finish](flood-deadline.md)
- [The full shallow-water equations, on a staggered grid](flood-staggered.md)
- [A save carries a footprint of what comes next](footprints-in-saves.md)
- [Forecasts that an earlier scheme saved](forecasts-of-earlier-schemes.md)
- [Inputs are checked as files, whoever reads them](inputs-are-checked-as-files.md)
- [`keep` and `end_loop`](kept-variables.md)
- [One chain of runs](one-chain.md)
- [One log of lines, and one mark](one-log-of-lines.md)
- [Python saves its variables](python-saves-its-variables.md)
- [`--collect`: a result is an entry in a manifest](results-by-position.md)
- [Units and zones are accepted only where they are understood](units-that-are-understood.md)
- [What `polder check` compares, and when it gives up](what-check-compares.md)

## One rule for each kind of loss

- [Of two machines that cannot reach each other, one gives way](broken-links.md)
- [A drill of written files](file-drill.md)
- [A culvert is a channel that carries waves](flood-culverts-as-channels.md)
- [Reading resampled rasters in fixed windows](flood-fixed-windows.md)
- [Seams and holes in the terrain](flood-gaps-in-the-terrain.md)
- [What a refused update leaves behind](flood-refused-updates.md)
- [One rule for weirs between banks, and one for breaches in dikes](flood-weirs-and-breaches.md)
- [A change is foreign unless the job was seen to make it](foreign-changes.md)
- [All pods go back where one pod's replay cannot be shown to be exact](going-back.md)
- [A lease fences a machine that was evicted](leases.md)
- [Results that outlive rank 0's disk](losing-the-editors-disk.md)
- [A rank's own files are part of its state](own-files.md)
- [A look cuts nothing](looks-cut-nothing.md)
- [A book tells whose rows a shared log holds](shared-logs.md)
- [A missing note does not mean that nothing was written](missing-notes.md)
- [The job's record says what its notes may lack](lost-notes.md)
- [No file changes before its run is on a disk](record-before-change.md)
- [When a live Zarr store counts as whole](live-stores.md)
- [The code for files is a layer, and workers send it real messages](one-file-layer.md)
- [The kernel passes on the calls of a tool that lacks the library](static-tools.md)
- [A machine that lacks a shared mount is sick](missing-mounts.md)
- [What no restart can go on with is refused in a calm run](refusing-in-calm-runs.md)
- [When most disks stand still together, nobody is to blame](stalls-of-shared-storage.md)
- [Where the rules for files, forecasts and bad machines stand](after-the-five-rules.md)
