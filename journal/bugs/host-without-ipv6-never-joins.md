# A host without IPv6 never joined hosts that had both kinds of address

**Found by** independent testing, by a model.

**How it showed.** The job halted with "only 3 of 4 machines came".

**Cause.** An agent gives its peers one address, and took the kind that the resolver put first, which was IPv6.

**Fix.** It takes IPv4 if a join host has both.

**Cost.** A host that has only IPv6, among hosts that have both, now needs the join hosts to be given by their IPv6 addresses.

**Test.** None in CI. It was checked once with four hosts in network namespaces.
