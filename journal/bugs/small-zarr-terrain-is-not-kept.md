# A small Zarr terrain was not kept

**Found by** independent testing of the forecast's input files, by a model.

**How it showed.** A forecast could not resume once its store of 0.3 MB had been written again.

**Cause.** Of inputs in parts, only a single small file got a copy.

**Fix.** A small folder is copied too, as for `job.input`. A raster of over 64 side files is still only checked.
Whether a single file is small no longer depends on the room that its machine has left: two machines could note it in
different ways, and the job then failed with nothing changed.

**Cost.** Its files count towards the job's 512 copies.

**Test.** `KeepsASmallFolderThatIsCheckedInParts` and `AgreesOnASmallFileInPartsWithAMachineThatHasNoRoom` in
`tests/agent/input_checker_test.cpp`.
