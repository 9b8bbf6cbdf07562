# A large input that a worker held open could be edited unseen

**Found by** CI, where `test_a_moved_input_may_be_deleted_while_it_is_read_again` waited in vain for the agents to read a renamed input again. The test was right, and stays as it is.

**How it showed.** Three workers held an input of 2 GB open, and it was edited in place. In 5 runs of 6 the job finished with status 0, on a mixture of both versions.
`cd084d8` has the same code.

**Cause.** A worker asks its agent before it opens a file, and the agent watches the file until a look at the worker's descriptors finds it closed.
A look between the answer and the opening took "not yet open" for "closed". The looks come every 500 ms from the thread that answers, so after a digest
that takes longer, one is always due at just that moment. The tests' inputs were too small for that, except for this one on a slower machine.

**Fix.** The worker keeps the socket on which it asked until its `open` has returned, and the agent forgets no file while such a socket exists.
So a failed `open`, a dead process and two threads that open one file need no message of their own. Holding the file itself while asking was considered:
a listing of descriptors is not atomic, and could miss both the held one and the new one.

Its first form caused two bugs, which independent testing of the fix by a model found. A fork by another thread copied the socket, so a closed input stayed watched,
and an edit failed a sound job: the worker now disconnects the socket, and the agent asks whether it is connected. And with both standard input and output closed,
the socket took the number that `freopen` then took back: it now keeps off those.

**Cost.** Three more system calls in the worker for each file that it opens to read, and three in the agent for one that it watches. With 100,000 openings by each of three
workers, the first form took 25.5 s against 23.5 s: medians of five runs in turns, within their spread.

**Left.** A worker with just one descriptor free cannot keep the socket, and has the old window. A `siglongjmp` out of `open` leaks it.

**Test.** `test_an_input_that_is_slow_to_open_is_watched` in `tests/faults/test_opening_inputs.py`, which failed without the fix. The case of 2 GB was then right in 6 runs of 6.
Three more tests there show that the kept socket changes nothing else. Two of them failed with the first form.

**Closed in 0.4.0** by [checking inputs as files](../inputs-are-checked-as-files.md). The agent forgets no file, so the worker keeps no socket.
`test_an_input_that_takes_the_last_free_descriptor_is_watched` covers what was left.
