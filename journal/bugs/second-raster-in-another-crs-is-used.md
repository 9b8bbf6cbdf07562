# A second raster in another coordinate system was used

**Found by** independent testing of the flood model's input files, by a model.

**How it showed.** A roughness, mask, depth or state in the Irish Grid was laid over a terrain in the British one.

**Cause.** Only numbers were compared.

**Fix.** PROJ moves the terrain's corners into the other system, and half a cell is too far. Other spellings of one system
move nothing.

**Cost.** One transformation at the start, if the systems differ.

**Test.** `test_a_second_raster_in_another_system_is_refused` in `tests/flood_files/test_file_claims.py`.
