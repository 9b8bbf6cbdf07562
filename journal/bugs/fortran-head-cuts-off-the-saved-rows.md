# A Fortran file's head cut off its saved rows

**Found by** independent testing of recent fixes, by a model. 0.4.0 loses them too.

**How it showed.** A unit was opened with no `status=`, and got a head before the loop and a row in each superstep. After a crash or a resume, the rows before the save were gone, with status 0.
So were those of a unit that a superstep opens, of one with stream access, and of a table that code before the loop blanks in place. A bare descriptor wrote its next rows over the first.

**Cause.** The opening does not empty the file, so the way back got no shadow, and gfortran cut the file off behind the head. Saves held no place for the other three.

**Fix.** The way back edits a shadow if supersteps have written the file (`Judge::keeps_from_edit`). A file that is too large for one is not shortened.
Saves hold the places of stream units, and of descriptors that never seek. A restart connects a unit to its default file again. One that the program had opened in a superstep, and does not open again, fails the job by name.
Databases are left out, since a shadow would part them from their locks. So are files that were only read, since Fortran opens its inputs in the same way.

**Cost.** A restart copies each such file of up to 64 MiB.

**Test.** `test_open_streams_go_on_from_a_save`, and the habits `blanks_a_table_in_place` and `writes_rows_through_a_descriptor`.

**A changed test.** Two cases of `test_after_a_crash_the_result_is_right` wrote their process id to a filled file on the way back, and expected to read it there. The way back now leaves such a file as it is. So they check the saved bytes at that place, and write the id after their last loop.
