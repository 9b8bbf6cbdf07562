# A lost rack stalled the pods that it touched

**Found by** independent testing of the core, by a model.

**How it showed.** With `--peers` and `--domain`, and a host list in the order of the racks, one rack fell silent. A pod of 24 machines stood still for 11.5 s, where one crash costs 0.7 s. It now takes 1.4 s.
A pod of 12 with idle spares took 8.6 s, and now 3.1 s. Each dead leader costs up to 10 s more in a fleet of 1,000 machines.

**Cause.** A pod's leader, its deputies and its envoys were the machines of its first three seats, which such a list fills from one rack. The other members accuse a leader only after a long reserve, and first had to find new envoys.
With no spare at hand, the leader's seat then went to the next machine of the ring, which was dead too.

**Fix.** The deputies and the envoys are taken from three domains, whatever the seats (`machines_by_office`). A lost leader's seat goes to a machine of another domain.
Dealing the first seats differently would not last through replacements.

**Cost.** None. Nothing changes where every machine is a domain of its own.

**Test.** `InALargeFleet.TheDeputiesAreInOtherRacksThanTheirLeader` and `NextView.TakesALostLeadersSuccessorFromAnotherRack`.
