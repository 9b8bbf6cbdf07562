# One printed line freezes a rank until an unrelated group has finished

**Found by** independent testing of MPI programs, by a model.

**How it showed.** One member stood at step 100 until the other had ended step 600.

**Cause.** A paced rank that printed rested until the whole job stood still.

**Fix.** [Pacing is gone](mpi-wildcard-takes-later-messages-before-earlier-ones.md).

**Test.** None of its own, since no rank rests any more. `test_the_answer`, case `wildcards`, in `tests/mpi/test_mpi_corners.py`, fails with pacing.
