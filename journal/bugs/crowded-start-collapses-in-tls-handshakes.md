# A crowded start collapsed in TLS handshakes

**Found by** independent testing of the core, by a model.

**How it showed.** 56 machines that started on one core halted with 75, although the job fits that core.

**Cause.** Measured with 124 machines on 4 cores, in a resume that never joined: the agents' threads for the store took half of all processor
time, and etcd a sixth. Four things made a slow store slower.

- A request that timed out, or lost a race, closed its connection. Its repeat needed a handshake, which costs etcd about 5 ms.
- libcurl parsed the key and certificates again for each connection.
- Every machine published its records of inputs each second under a new key, and each put went to two watches of every machine.
- Founders gave their store up after 5 s, and a greeter hung up on a handshake after 10 s.

**Fix.** One rule in `HttpClient`: impatience never costs a connection. A request that is given up runs on unheard. Only one connection to
a server is opened at a time, and idle ones are kept. The kernel tells a cut from a busy server, by keep-alive probes and a limit on
unacknowledged data. Timeouts grow by three times the server's last delay. A call to the store lasts while any keeper may be working
on it, a read goes to each keeper once, and none to a keeper that is behind. A record's key comes from its content, so repeats and other
machines' equal records are one put. A founding whose founders all still answer gets 30 s.

**Cost.** A request to a frozen keeper holds its connection for 30 s. Each idle connection is probed every 2 s, and less often in a fleet of over 256.
A keeper holds three or four connections for each machine, where it held one or two.

**Tried and taken out.** A slack of 16 times the recent handshakes' delay, on all limits. And a lower priority for agents, which did nothing
for etcd: each agent is a session, and this kernel shares the cores out by session.

**Result.** The script's start finishes in 35 s.

**Test.** `Patience.ARequestThatTimesOutLeavesItsConnectionAndItsLagToTheNext`, `Store.CallsOpenNoSecondConnectionWhileTheFirstAwaitsItsHandshake` and
`Store.AKeeperThatIsSlowGetsEachReadOnceAndFewCopiesOfATransaction` in `tests/control/`, and `InputPublisher.GivesASlowStoreOneRecordForAllRepeatsAndMachines`.
`Store.ACallAfterAnUnansweredOneSendsAtMostOneCopyASecond` has the old limit of six copies again, and counts requests where it counted connections.
