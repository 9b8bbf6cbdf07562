# Leads about output, inputs and Slurm

They came from independent testing and reading of remote launches, by a model.

| lead | outcome |
|---|---|
| Lines repeat when the machine that prints is lost | True, and the guarantees allow it: nobody can know what a dead machine had written. Over ssh the launcher drops the repeats |
| Also when it is drained with a stalled reader | Not shown. In five runs on one host, a drain during a stall of 6 s left all 40,000 lines once and in order. Ranks move only once all is printed |
| Also when its disk is full | Not tried. A machine that is evicted for that is a case of the first row |
| Equal lines of workers' own within 30 s are shown once | By design, and in the manual. They go to standard error, and are not the program's printed lines |
| `--collect` may delete a `.aux.xml` | [Fixed](collect-deletes-a-preview-that-the-program-wrote.md) |
| After a long ssh outage the launcher says "halted" | [Fixed](ssh-outage-is-reported-as-a-halt.md) |
| `--resume-attempts` restarts a drained host | It does not: `test_a_host_that_was_drained_on_itself_stays_out_of_a_resume_attempt` in `tests/launch/test_other_fleets.py` |
| Writes through `mmap` pass the cache of digests | See [the cache](digest-cache-trusts-stale-stamps.md) and [collecting](collect-misses-writes-through-mmap.md) |
| An argument that appears late, and a missing script | Fixed: [the one](argument-that-appears-late-is-unchecked.md), and [the other](missing-script-drops-the-records-of-code.md) |
| Slurm's signals, a lost `srun`, and `SLURM_GPUS` | Fixed: [signals](scancel-loses-lines-and-the-resume-exits-0.md), [`srun`](lost-srun-kills-its-agent.md) and [GPUs](slurm-gpus-keep-every-step-from-starting.md) |
