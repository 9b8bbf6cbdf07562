# A finished job ran again once another job had used its scratch folder

**Found by** independent testing of the launchers, by a model.

**How it showed.** Monday's command, given again after Tuesday's job, printed all its lines again and wrote over a result that had been corrected since.

**Cause.** A finished job's disk goes to the next job, which deleted the record. Blank disks then began a new job.

**Fix.** The record and the ledger are shelved in `claim/finished`, under their `--dir`, and return to the next blank disk that it gets. A mark in `--dir` would not do: only the ledger tells whether an input has changed, and only the hosts can look.

**Cost.** Each disk keeps the records and ledgers of up to 1,024 jobs.

**Test.** `Disks.ShowAFinishedJobToItsOwnerAfterOthersHaveUsedThem`.

Hosts that never had the job, and see neither its disks nor an archive, still run it anew.
