# One crash fails a Fortran MPI job whose small output was there from yesterday

**Found by** independent testing of MPI programs over ssh and Slurm, by a model.

**How it showed.** The new host lacked "the 8 bytes that it had".

**Cause.** gfortran writes over the old file, and cuts off the rest. The image began a copy only of an empty file.

**Fix.** A write at the start begins a copy too, which counts once it reaches the file's end.

**Cost.** Such files take room in the image, as new ones do.

**Test.** The case `overwrites_as_fortran_does` in `tests/mpi/test_mpi_ordeals.py`.
