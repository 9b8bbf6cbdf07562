# A kept local of a function that has returned goes unnoticed until a crash

**Open.** It is refused, unless the function is declared `always_inline`, or gfortran has inlined it.

**Found by** independent testing of the clients, by a model.

**How it showed.** The way back in wrote the local's bytes over another function's vectors, with SIGSEGV.

**Cause.** The check saw only places beyond the top of the stack.

**Fix.** A keep finds the frame of its variable by unwinding, and a loop checks that the same call still has that place. `keep` holds an `alloca` that never runs, so C and C++ compilers do not choose to inline its caller.

**Cost.** A walk of the stack for each keep of a local, and one for each place that then opens a loop.

**Test.** `Keep.ADeadLocalIsFoundBeneathAnotherFunction`. The script in `tests/open_bugs` shows the rest.

**Rejected.** A forced inlining leaves no trace. To refuse every plain `keep` of a local would refuse the manual's first example.
