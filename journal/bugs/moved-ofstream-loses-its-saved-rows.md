# A moved `std::ofstream` lost its saved rows

**Found by** independent testing of recent fixes, by a model. 0.4.0 loses them too.

**How it showed.** Three streams were put in a vector before the loop. After a crash or a resume, the two that the vector had moved held `456` for `0123456`, with status 0. So did a stream that another thread had opened.

**Cause.** The move constructor of `std::__basic_file` is inline, so the save never heard of the new buffer.
Another thread's stream was left out, since that thread might have written its buffer and not yet emptied it.

**Fix.** The worker stands in for the move constructors of `std::basic_filebuf`, by a new buffer and a swap. That needs no call of the hidden one, so it also links beside a static libstdc++.
The stand-in for a write empties the buffer itself, under the lock that a save takes.

**Cost.** One more lock for each buffer that is written.

**Test.** `test_open_streams_go_on_from_a_save[c++-moved]` and `[c++-thread]`.
