# Silent connections to one port, with no key, halted the job

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With more silent callers than an agent may open files, the job halted: "m0 cannot write to its disk: Too many open files".

**Cause.** The greeting port kept every caller for 10 s, however many there were. The port for links kept at most 512, whatever the
limit on files, so the same bound at both ports would still have used up a limit of 1,024.

**Fix.** Both ports keep those who have not shown the key in a `Lobby`, which holds an eighth of the limit on files, and at most 1,024.
The oldest makes room for a newcomer.

**Cost.** A flood that fills the lobby within one handshake can delay a new link. Links that exist are not touched. A keeper's two
other ports are etcd's own: silent callers there use that process's files, not the agent's, and were not tried.

**Test.** `test_silent_callers_cannot_use_up_an_agents_files` in `tests/faults/test_bad_connections.py`.
