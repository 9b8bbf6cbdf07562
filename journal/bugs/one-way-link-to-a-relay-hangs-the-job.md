# A link that was broken one way hung the job, if the far machine was a relay

**Found by** the simulator, with seed 40048464 of `178c577`: "no progress".

**How it showed.** A machine's frames to the root were lost, and the root's frames to it arrived. It asked the root for a tally for ever, and nothing halted.

**Cause.** Any letter from a peer counted as the answer to a question. The root kept passing other machines' letters on, so it never seemed silent. It asked nothing itself,
so it did not miss the answers either.

**Fix.** Each question gets a pulse in reply, and that is now a wait like any other (`Wait::Kind::kPulse`). A peer that is heard but does not reply for the cut-off
time and 3 s more halts the job, which names both machines. The 3 s let a machine that hears nobody leave first, so that it is replaced. Large frames that flow count as progress.

**Cost.** An entry in a map for each peer with an open question. Steps that need no question are untouched.

**Test.** `AQuestion.IsUnansweredIfItIsLostAlthoughThePeerIsHeard`, and the seed in `tests/faults/test_open_schedules.py`.
