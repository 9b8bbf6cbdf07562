# A crash of the printing machine splices a long line with its own repeat

**Found by** independent testing of output and remote launches, by a model.

**How it showed.** lines of over 4,096 bytes, a pipe with a slow reader, and one crash of the first machine of pod 0, under `--local`.
Expected: 100 whole lines of 20,000 bytes, some perhaps twice. Got status 0, and one line of 24,098 bytes: 4,096 bytes of a line, with the
whole line glued to them.

**Cause,** at `cd084d8`: read. line_sink.cpp, `first_piece`, writes a long line in one `write`, which a pipe takes in parts. The next root
shares the pipe and begins the line again, with no newline before it.

**Open.** Nothing has been tried, and the cause is from reading. The idea: under `--local`, let the launcher write whole lines while it
lives. Otherwise a root that takes over after a crash should begin with a newline, if the job has printed any line longer than a pipe takes
at once.

**Test:** none yet.
