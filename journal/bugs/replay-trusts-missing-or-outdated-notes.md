# A replay trusted notes that were missing or outdated

**Fixed.** Found by reading.

**How it showed.** The job ended with status 0 and an earlier superstep's bytes, in two ways.

1. One pod changed a file while its note could not be written. Another pod's replay then undid that change. A hint had warned of it.
2. A worker wrote an observed value into a file that others write too, and crashed before its partner had the value. Its replay observed another, and crashed before the write. The next replay got the second value from the log, took the first one's note for its own, and left the write out.

**Fix.** Both [take all pods back to the job save](../going-back.md).

**Tests.** `test_a_replay_does_not_trust_notes_that_could_not_be_written`, `test_a_replay_does_not_trust_notes_that_rest_on_a_lost_value`.
