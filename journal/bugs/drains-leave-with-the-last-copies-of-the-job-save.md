# Drained machines left with the last copies of the job save

**Found by** an independent check of recorded histories against the promises, by a model.

**How it showed.** Three drains on slow disks exited with 0 within 2 s. One seat of the reported job save had no copy left, and
the resume after a power cut was refused.

**Cause.** A machine was let go once the copies in memory were whole. Nothing looked at files.

**Fix.** `membership/departure.hpp` decides who may go. A drained or swapped machine stays in the views, and serves its files,
until the seated machines have synced theirs and the store is whole. Later drains do not wait for that, so that their copies in
memory get away before a spot machine is switched off. A first version missed that a resume may find its files on any machine: the
simulator showed it, and now both members and spares wait until the resume has placed them. If a file of the job save is sought in
vain for 10 s, the root takes a new job save; no test shows that part. Status still names the old one until then.

**Cost.** A drain lasts until its files are copied, with no limit. Views list former members for longer.

**Test.** `test_drained_machines_stay_until_the_job_save_is_on_other_disks` and
`test_a_drained_spare_stays_while_a_resume_needs_its_files` in `tests/faults/test_departures.py`. The simulator draws several
drains at once, checks each departure, and catches the planted `early-leave`. Where hosts share domains it asks for two domains
only: a move may leave the third for the next pod to make up (seed 271 showed that).

**A lead.** A spare that gets SIGTERM after it has offered its disk, but before it has heard the plan, leaves at once with 69.
`test_a_drained_spare_stays_while_a_resume_needs_its_files` met that moment once. It is about spares in a run, so it now waits until each
has the plan. Whether the early exit can take a last copy was not tried.

**The lead, in 0.4.0.** The code bore it out: the spare withdrew its offer and left at once, whatever files it had offered. It claimed nothing and deleted nothing, but a host that is switched off after its
drain takes those files along. A machine with files of a save now keeps its offer and waits up to 5 s for the plan, after which the rules of a run hold it. If no plan comes by then, there is no run to take its files, and it exits with 69.
See `OneMachine.StaysForThePlanIfItIsDrainedAfterOfferingASave`.
