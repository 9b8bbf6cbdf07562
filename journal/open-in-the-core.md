# What is open in the core

## With a test that is expected to fail

Most tests are in `tests/faults/test_open_core.py`. The causes come from reading.

| bug | why it stays | test |
|---|---|---|
| Colliding puts land by the shape | each level applies its own at its own boundary | `test_colliding_puts_land_alike_in_every_shape` |
| A restore of every disk gives no notice | nothing is left that knows better | `test_a_restore_of_every_disk_is_noticed` |
| A lost `--dir` begins a new job on other hosts | likewise | `test_a_lost_dir_begins_no_new_job_on_other_hosts` |
| Lines repeat when their printer dies | a print and its mark are two acts | `test_no_line_repeats_when_its_printer_dies` |
| A superstep that hangs twice is waited for | it may be long work | `test_a_superstep_that_hangs_twice_is_given_up` |
| [A read on demand waits for its owner](bugs/read-of-an-array-on-demand-waits-for-its-crashed-owner.md) | the cells are nowhere else | `test_an_array_on_demand_is_read_while_its_owner_is_dead` |
| [A congested link evicts a sound machine](bugs/congested-link-evicts-a-sound-machine.md) | a connection that stalls looks like a crash | `test_full_links_evict_nobody` |
| A resume replays the value that failed the job | a printed line may rest on it | `test_a_resume_observes_afresh_what_has_failed_the_job` |
| A failed resume upgrades old records | a run is recorded before its workers start | `test_a_failed_resume_leaves_the_old_records_as_they_are` |
| A power cut in [the first moment](one-chain.md#the-first-moment) needs `--without-majority` | blank disks may be spares beyond a cut | `Planner.LetsTheSameHostsBeginAgainAfterAPowerCutInTheFirstMoment` |

## With no test

- The [simulated schedules that still fail](simulator-runs.md#traced-since). A pinned seed soon stops reaching its bug.
- A founder can begin outside pod 0, where a pod needs its domain. Until the store has moved, one crash in each pod can take two keepers. Seed 1000300000734 halted so.
- If only one disk has the longest cause log, and its machine dies just after the plan, the resume halts.
- A halt may name a job save that the disks have and the archive lacks.

## Tests that were made strict again

| test | now |
|---|---|
| the simulator's check of a resume from a halt's saves | is waived only if some seat has no file at or after the reported save on the hosts that come |
| the simulator's sick machines | may share an ailment, in two pods, or in one that has saved beyond the first |
| `test_a_pod_that_wakes_after_the_rest_went_on_joins_them` | waits for new job saves, before and after the pod wakes |
| `test_only_keepers_call_etcd_and_only_envoys_call_keepers` | needs three keepers in the first run and in the resume |
| `Healing.WaitsLongForAVoterThatMayOnlyBeBusy` | pins the 30 s. The longer wait in large fleets went when agents stopped calling etcd |
| `test_a_disk_that_goes_back_to_the_save` | no longer retries. We found no job save of the run's own accord. The new files were probably a halt's, since the test's power cut killed one agent after another |

`Schedules.ASwapAloneCostsOneRestartAndNoRollback` must meet over 10 swaps that no other fault disturbs. Its 500 seeds gave 7 once the schedules had shifted, although 1,500 others had 495 swaps before and 494 after.
It now runs 1,200 seeds, with the same checks.
