# A resume drops lines that were never printed, if the program now observes other values

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** a program that observes a gauge and writes only if it rains, as in docs/programming.md, and any resume from a save behind
the last printed line (the script cuts the power). A plain `polder stop` does it too, as the job steps on and prints while its save is
written: with 16 MiB a worker, three stops lost 3 lines, repeated 5 and lost 10. The gauge has changed by then, which is what `observe` is
for. Expected: lines for all 200 hours. The first run printed 0 to 135, the resume went on at 191 and exited with 0: 55 lines never came.

**Cause,** at `cd084d8`: read, and the figures fit. The mark of what is printed counts the job's *rounds* (printer.cpp:15, `plan.printed` in
planner.cpp:147). A boundary with a write that changes a halo takes two rounds, and one without takes one. So after a resume that observes
afresh, the same mark stands 55 supersteps later. The other way round, lines repeat with no machine lost. Loops whose length follows an
observed value, `--accept-changed-inputs`, `--accept-changed-program` and a stencil's two extra supersteps on another number of machines
shift it too.

**Open.** Nothing has been tried, and the cause is from reading. The idea: when a resumed run may differ from the last, do not skip by
round. Keep the mark by position in the loops, or keep digests of the lines printed since the save and skip only lines that match. Printing
all lines after the save again, with a message, would also mend resumed-job-contradicts-lines-that-it-printed.

**Test:** none yet.
