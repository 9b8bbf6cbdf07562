# A resume can choose wrongly between two histories of a job

**Found by** independent testing of [the records' ancestors](failed-resume-outranks-the-run-that-came-after-it.md), by a model, on real processes. Each showed at least twice.
That fix caused all but the first. It stays, since the two bugs that it cured gave wrong results with status 0.

| after | what happens |
|---|---|
| a restore with no archive, if the history that was given up had more runs, and one of its disks returns | its save is resumed, with status 0 |
| a restore, if one such disk returns | it can hide the restored run's whole save, even from `--accept-older-save`, or make over 50 lines come again |
| a restore of a job that observes, with no archive | the runs' random bits decide, and the refusal can advise the save that was given up |
| a start of `cd084d8` on a job that was upgraded | the only save is refused, with the advice `--start-over`. That release numbers its runs within one `run_number`, which `descends_from` rejects |
| an upgrade that was given up for a backup, and further runs of `cd084d8` | the next upgrade refuses their save, and advises the one that was given up |

Clearing every disk of the runs that were given up takes away the second history.

**Fix, in 0.4.0.** [Two histories are refused](../one-chain.md), and `--resume-from` chooses. The last two rows cannot arise any more, since an earlier release refuses a record of format 3.
What such releases have already left is read as one history or as two.

**Tests.** `tests/protocol/chain_test.cpp`, `tests/agent/migration_test.cpp`, `test_a_disk_that_returns_after_a_restore_is_a_second_history` in `tests/saves/test_whose_save.py`, and the simulator's restores.
