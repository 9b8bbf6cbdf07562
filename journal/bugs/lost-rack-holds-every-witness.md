# Nobody was evicted when a lost rack held every witness

**Found by** independent testing of failure domains, by a model.

**How it showed.** In a pod of 15 on three racks, two crashes left the first seats in one rack. When that lost power, the pod read
`protected`, stood still, and halted after the cut-off time.

**Cause.** The witnesses were the first two machines of the pod and of the next, whatever their domains. A witness spoke only
to agree, so an accuser could not tell a dead one from one that still heard the suspect.

**Fix.** One witness lies outside the suspect's domain. A probe is a question, and a witness that does not answer no longer counts,
so the next is called too. One that answers and disagrees brings in nobody, or an accuser could go round until somebody agreed.

**Cost.** One small answer for each probe.

**Test.** `Witnesses.*` in `tests/protocol/failure_detector_test.cpp`.
