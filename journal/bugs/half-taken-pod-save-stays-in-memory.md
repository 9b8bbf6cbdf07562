# A pod save that a line had overtaken stayed in memory

**Found by** the simulator's test of memory, once a spare's record had changed the order of its random draws.

**How it showed.** With no fault, a machine held five saved states, where four are promised.

**Cause.** A line came before a pod save that had been named. Some workers had taken that save, and the others dropped
the order. The leader named the next without calling this one torn, so its half stayed until the next counted.

**Fix.** The leader waits until all workers have passed the point, and calls it torn if it is not whole.

**Cost.** The next pod save may be named a few supersteps later.

**Test.** `AMachineHoldsFourSavedStatesAndOneMoreWhileFilesAreRepaired` in `tests/sim/memory_test.cpp`, unchanged.
