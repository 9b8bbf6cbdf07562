# A stop on a rack that was cut off said "halted", while the job ran on

**Found by** independent testing of the core, by a model.

**How it showed.** `polder stop` on one of two machines beyond a cut exited with 0. The other four ran on.

**Cause.** A halt that the store never confirmed was free of doubt if a stop had been asked for.

**Fix.** It is so only if every pod has saved for that stop. `polder stop` exits with 69, and says that the job may be running.

**Cost.** None.

**Test.** `DoubtsAHaltThatTheStoreNeverConfirmedAlthoughItWasAskedToStop` in `tests/protocol/machine_test.cpp`.
