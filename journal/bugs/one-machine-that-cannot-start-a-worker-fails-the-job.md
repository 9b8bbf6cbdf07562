# One machine that could not start a worker failed the job

**Found by** independent testing of the core, by a model.

**How it showed.** An agent was short of file descriptors at a rollback. The job gave status 1, with two spares idle.

**Cause.** `Workers::give_up` reported it as the program's own failure.

**Fix.** It is a worker's death, so only a second machine makes it the job's.

**Cost.** A program that starts nowhere fails a rollback or two later.

**Test.** tests/faults/test_sick_machines.py: `test_a_machine_that_cannot_start_a_worker_gives_up_its_seat`.
