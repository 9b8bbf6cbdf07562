# Nobody said that lines were replaced if the planned root was dead

**Found by** an independent reading of the code, by a model.

**How it showed.** It was not seen on real processes.

**Cause.** Only the root of the plan gave the notice.

**Fix.** Each root gives it, until it knows that the run has printed.

**Cost.** The notice may come twice.

**Test.** `OneMachine.SaysThatLinesAreReplacedIfTheFirstRootNeverCould`.
