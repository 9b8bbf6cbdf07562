# A resume once doubled two rows of a Fortran log

**Open.** Found by the [file drill](../file-drill.md), on unshared disks, with status 0.

**How it showed.** Rank 2 opened a stream to append in superstep 0, and held it. It stayed on its host. Two crashes of other hosts each took the pod back to superstep 0, the first in superstep 5 and the second in 8, so no save had been completed.
The third execution saved at 5, and the power was cut in 9. The resume left rows 6 and 8 of that execution in the log, and wrote them again. The displaced copy had the rows of the first two executions, and none of the third.

**What is known.** The resume neither cut the file nor began a draft, so it was left to the notes or was missing from the save. A guess is that a replay's write was noted as an overwrite, which makes a held log pass for a table.
The seed was 238, in a drill that also drew a touched input on unshared disks, though none fell in this run. 30 more runs with the same habits and various gates passed, and so did 9 on `5423a332`.
So it is not known whether it is older than [looks that cut nothing](../looks-cut-nothing.md). Where the evidence was traced, it was the same at the look and at the opening.
