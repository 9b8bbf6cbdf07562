# An address became a local folder

**Found by** a trial of Polder as a flood lab would use it, by a model.

**How it showed.** `--archive s3://bucket/job` and `polder-flood --out s3://bucket/results` filled a local folder named `s3:`, with status 0. The data went with the machine.

**Cause.** Both are valid relative paths.

**Fix.** `refusal_of_address` in `src/model/local_path.cpp` is the one rule. `polder` applies it to each option whose help says `DIR`, `FILE` or `PATH`, so a new option has it too.
The forecast's options, every file of a scenario, `input`, `publish` and the Zarr calls ask it as well.

To refuse only a leading `SCHEME://` was not enough. Python's `pathlib` turns that into `s3:/bucket`, scripts put a folder in front, fsspec chains schemes with `::`, and GDAL's `/vsis3/` is a folder that root may create.
`host:folder` stays a path, as it cannot be told from `run:1`. A source inside a virtual raster is GDAL's to read, as before.

**Cost.** A folder whose name ends in a colon needs `./` before it.

**Test.** `tests/cli/test_addresses.py`, which takes the options from `--help`.
