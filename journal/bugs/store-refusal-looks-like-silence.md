# A refusal of the control store looked like silence

**Found by** a review of what the code assumes of its libraries, by a model.

**Cause.** `grpc-status` was never read, so a full quota or a request that is too large passed for a lost answer.

**Fix.** The agent that made the call prints etcd's reason, once. The call still counts as unanswered, since a job can run on without its store.

**Test.** `Store.SaysWhyItRefusesARequest`.
