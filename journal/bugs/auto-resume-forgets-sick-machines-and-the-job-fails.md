# An automatic resume forgot sick machines

**Found by** independent testing of the core, by a model.

**How it showed.** After a launcher's resume, two machines that were known to be sick took a seat in turn, and the job failed.

**Cause.** The quarantine lived in the agent's memory, and a launcher starts new agents. An hour as an idle spare also cleared it.

**Fix.** An agent keeps it in `.polder-sickness`, which the agent of an automatic resume reads, and any other deletes. Time without a seat is no probation.

**Cost.** One small synced file at each exclusion. A disk that cannot be written cannot keep it.

**Test.** tests/faults/test_sick_machines.py: `test_an_automatic_resume_remembers_a_sick_machine`. `Quarantine.OutlastsIdlenessAndItsAgent`.

Not taken: to count a machine as a witness only once its workers have passed a round. A program that crashes just after a save would then go through every spare before it failed.
