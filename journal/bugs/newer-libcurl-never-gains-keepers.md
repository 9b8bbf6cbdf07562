# With libcurl 8.16 or later, a store never gained keepers

**Found by** a review of what the code assumes of its libraries, by a model.

**Cause.** gRPC calls asked for TLS 1.2 or later only to keep their connections apart from HTTP/1.1 ones. That became the default, so both kinds shared connections.

**Fix.** Both kinds state their versions, and differ in the highest. To demand TLS 1.3 would shut out an etcd that lacks it.

**Test.** `Founding.OneJoinHostFoundsAloneAndGainsKeepers`, with libcurl 8.23 on `LD_LIBRARY_PATH`. Debian's libcurl does not show the bug.
