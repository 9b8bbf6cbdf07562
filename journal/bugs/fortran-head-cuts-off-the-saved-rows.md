# A Fortran file's head cuts off its saved rows

**Open.** Found by independent testing of recent fixes, by a model. 0.4.0 loses them too.

**How it shows.** A unit is opened with no `status=`, and gets a head before the loop and a row in each superstep. After a crash or a resume, the rows before the save are gone, with status 0.
So are those of a unit that a `write` in the loop opens, such as `fort.20`. A `backspace` over a saved record doubles a row.

**Cause.** The opening does not empty the file, so `Judge::is_saved` gives the way back no shadow. gfortran then cuts the file off behind the head.

**Idea.** A shadow for such openings too. That was not tried, since it would also divert databases that stay open.

**Test.** `test_open_streams_go_on_from_a_save[fortran-unknown]`, an expected failure.
