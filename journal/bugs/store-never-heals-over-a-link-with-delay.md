# The control store never healed over a link with delay

**Found by** independent testing of the core, by a model.

**How it showed.** A spare that was 100 ms away each way never became a keeper, and the next keeper's crash halted the job.

**Cause.** A probe had 500 ms for three round trips. One that timed out closed its connection, so every probe was the first.

**Fix.** `HttpClient` begins a request's time limit again when its handshake ends. That holds
for every probe, greeting and call.

**Cost.** A request can take up to three times its limit. At that delay healing took 6 and 26 s on a busy host, against 2 s at half
the delay; why is not known. A round trip of over 250 ms is still too long for the healer's probe.

**Test.** `Patience.AHandshakeIsTimedApartFromItsRequest` in `tests/control/patience_test.cpp`.
