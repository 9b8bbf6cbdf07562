# A read of an array that is open on demand waits for its crashed owner

**Open.**

**Found by** the simulator, with seeds 5810001349 and 5810003883.

**How it showed.** A rank waited 706 ms and 970 ms for a read, although no fault had hit its pod.

**Cause.** By reading: these seeds' arrays are `kOpenOnDemand`, so a round withholds them. If the owner crashes before its late copy, the cells are nowhere else.

**Why it is open.** The only cure is to copy the cells before the boundary passes ([why](../reads-on-demand.md#both-aims-cannot-be-met)). That is what the default, `kOpen`, does, and [fields now do too](read-of-a-crashed-pods-field-stops-another-pods-local-supersteps.md).
