# Two breaches side by side pass too much (open)

**Found by** independent testing of [the fix for breaches](breach-passes-too-much.md), by a model.

**How it shows.** With less levee between them than one is wide, as with a pier, each passes 2.4 times the weir formula's flow. `cd084d8` passes 3.4.
A scour hole of 0.3 to 0.8 m in a single breach gives 1.5 to 3.3.

**Cause.** A gap's banks must be as long as it is wide, or any two posts would make a weir. A hole's rim passes for a bank.

**Not tried,** for the same reason as with [thin levees](breach-in-a-thin-oblique-levee-passes-too-much.md).

**Test.** `test_a_breach_with_a_pier_passes_critical_flow` in `tests/flood/test_weir.py`, an expected failure.

**Closed in 0.4.0** by the staggered scheme, which replaced the rules and the expected failures above. The pair passes 0.91 of critical flow, for a true 0.84: `test_a_breach_with_a_pier_passes_the_flow_of_its_jets` in `tests/flood/test_weir.py`.
