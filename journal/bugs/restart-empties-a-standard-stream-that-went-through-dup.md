# A restart empties the file of a standard stream that went through `dup`

**Found by** a test of [another fix](restart-loses-the-rows-of-a-redirected-standard-output.md), written by a model.

**How it shows.** A program opens a file, duplicates the descriptor, and makes the duplicate its standard output. After a crash the saved rows are gone, with status 0.

**Cause.** The preloaded library follows a descriptor through `dup2`, but not through `dup` or `fcntl`. So the stream passes for an inherited one, which gets no shadow.

**Attempt.** To count every `dup2` was rejected on paper: a program that silences its output for a while puts the inherited stream back in the same way. A stand-in for `fcntl` was not tried.

**Fix.** A standard stream is the program's own if its inode is not one that the process has inherited.

**Test.** `test_a_redirected_standard_output_goes_on_from_a_save[dup]`.
