# A new `--dir` began a saved job anew

**Found by** independent testing of launches over ssh, by a model.

**How it showed.** A job with `--scratch` was stopped, and the same command was given another `--dir`, as after the loss of the launching
machine. It printed from 0, with a notice. cd084d8 resumed it.

**Cause.** Disks got an owner, [so that two jobs can share a scratch](two-jobs-on-one-scratch-resume-from-wrong-disk.md). A host then refused a
stranger's save by itself, and stopped doing so, since it [cannot tell a halted job from one whose end it missed](crashed-host-refuses-the-next-job.md).

**Fix.** The launcher judges, from all hosts' disks (`src/cli/remote/adoption.cpp`). If its `--dir` knows of no job, it first asks each host for its
unfinished saves, and for the jobs that it knows to be over. A disk that passes to another job keeps a list of those. Of a save with this program, arguments, shape and named variables:

| its `--dir` | |
|---|---|
| is gone, the current folder is the same, most voters are here, and no other save fits | the job goes on in the new one |
| has gone on to another job, or still has this one, which runs or was started from another folder | it is another job |
| anything else, and always under Slurm, which passes on variables that nobody names | refused, with both remedies |

`--dir` now notes its job's id, and a disk keeps a trace of each `--dir` that an adoption took it from. So a folder that was only out of sight gets its job back.
Taking over every save that fits, as cd084d8 did, gave one member of an ensemble the other's state. Letting the new folder go by the old one's
name was dropped, since a later job under that name would share its disks.

**Wrong at first,** as independent testing showed. Hosts handed a `--dir` all disks with its job's id, and a copy that is restored from an archive has
that id too (`test_a_job_leaves_the_disks_of_its_copy_alone`). And a lost `--dir` that came back under its own name did not learn its number of machines.

**Cost.** One more login on each host for the first run of a `--dir` with `--scratch`, and up to 10 s if a host does not answer. A second job with the
very same command is refused while the first is halted on the same scratch.

**Left.** If no host that has the save answers, the job begins anew, and a host that comes later names the save.

**Test.** The tests of a new `--dir` in `tests/launch/test_other_fleets.py`. `StayWithTheirJobUntilItHasFinished` in `disk_claim_test.cpp` expects a
refusal again, and `GoToANewDirOnlyIfNothingLeavesADoubt` has the other doubts.
