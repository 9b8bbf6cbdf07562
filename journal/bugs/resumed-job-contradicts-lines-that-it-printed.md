# After a resume, printed lines show observed values that the job's result does not have

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** a program that observes and prints, and one power cut, or any halt whose save is behind the last printed line. With 16
MiB a worker, even `polder stop` printed 10 to 23 supersteps beyond its save. Expected: one history: the 150 printed observations add up to
the result. Got 65,156 against a result of 66,595, with status 0, and a running total that jumps at the first line of the resume.

**Cause,** at `cd084d8`: read. Observed values are kept only in memory (observations.cpp), while the mark of printed lines is carried over
(planner.cpp:147). So the steps after the save are computed from new values, and their lines are held back.

**Open.** Nothing has been tried, and the cause is from reading. The idea: sync observed values before a line that depends on them is
printed, and replay them in the resume. Or print the lines after the save again, and say that they replace the earlier ones; the script
takes the later of two lines. See resume-never-prints-lines-after-other-observations.

**Test:** none yet.
