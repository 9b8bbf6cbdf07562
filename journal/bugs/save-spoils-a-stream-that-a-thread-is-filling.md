# A save spoilt a stream that a thread was filling

**Found by** independent testing of recent fixes, by a model. No release had it.

**How it showed.** A worker opened a `std::ofstream` for each frame, and left the writing to `std::async`. With no fault and status 0, 102 of 300 frames were wrong.

**Cause.** A stream counted as its maker's until another thread had emptied its buffer. So the save flushed it under the writer, with no lock.

**Fix.** A save writes the buffer's bytes out, but leaves the buffer alone. The stream's next write skips them, and `tellp` allows for them.

**Left.** A stream that converts its text, such as a `std::wofstream`, is still flushed in the old way.

**Test.** `test_a_save_leaves_the_buffer_of_a_stream_alone`.
