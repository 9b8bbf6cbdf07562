# A root that was replaying printed beyond the save of a stop

**Found by** the simulator, with seed 30191743: "round 11 was printed, beyond the stop's save".

**How it showed.** A crash in every pod, and then a stop. The job was saved at superstep 5, and a line of the next had been printed.

**Cause.** The stop's line goes by where the root's workers are. Its log was further on, and its rounds were printed as soon as a slow pod had sent its part.

**Fix.** While the job stops, the root prints no round that its workers have yet to send.

**Cost.** None.

**Test.** `PrintsNothingAheadOfItsReplayWhileTheJobStops` in `tests/protocol/machine_test.cpp`.
