# A kept local of a function that has returned goes unnoticed until a crash

**Found by** independent testing of the clients, by a model.

**How it showed.** The way back in wrote the local's bytes over another function's vectors, with SIGSEGV.

**Cause.** The check saw only places beyond the top of the stack.

**Fix.** A keep finds the frame of its variable by unwinding, and a loop checks that the same call still has that place. `keep` holds an `alloca` that never runs, so C and C++ compilers do not choose to inline its caller.

A forced inlining leaves no frame to lose. There the harm needs pointers in the dead variable's place, so a loop also refuses a kept local that has gained an address since the last loop ended.

**Cost.** A walk of the stack for each keep of a local, and one for each place that then opens a loop.

**Test.** `Keep.ADeadLocalIsFoundBeneathAnotherFunction`. The script in `tests/open_bugs` covers forced inlining.

**Rejected.** See [refusing in calm runs](../refusing-in-calm-runs.md#a-dead-local).
