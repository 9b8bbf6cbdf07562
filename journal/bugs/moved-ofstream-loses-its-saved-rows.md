# A moved `std::ofstream` loses its saved rows

**Open.** Found by independent testing of recent fixes, by a model. 0.4.0 loses them too.

**How it shows.** Three streams are put in a vector before the loop. After a crash or a resume, the two that the vector has moved hold `456` for `0123456`, with status 0.

**Cause.** The move constructor of `std::__basic_file` is inline, so the save never hears of the new buffer.

**Idea.** Stand in for the move constructors of `std::basic_filebuf`. Those are weak in a static libstdc++, so a stand-in would not yield to them.

**Test.** `test_open_streams_go_on_from_a_save[c++-moved]`, an expected failure.
