# A mapping keeps its closed file open, so one crash fails the job, and a script cannot be run

**Found by** independent testing of MPI programs, by a model.

**How it showed.** After a delivery by rename and a crash, a fresh `open` failed the job. `system("./script")` gave 126.

**Cause.** An earlier fix made a mapping a user of its file. A new process took the delivery for that file, and led a fresh opening to it. And the real descriptor could still write after the last writer had closed.

**Fix.** A file that stands in by its name, and lacks what was read, is another file. The descriptor is opened anew, to read, once the last writer's changes are made.

**Cost.** One more look at a file's identity when its name is used while it is open.

**Test.** The case `maps_a_delivery`, and `test_a_mapping_does_not_keep_a_script_from_running`, in `tests/mpi/test_mpi_ordeals.py`.
