# While no host answered, the status said that the job had halted

**Found by** reading the code, by a model.

**How it showed.** With all relays paused for 10 s, the state was `halted`, and the job ran on.

**Cause.** A machine whose stand-in had heard nothing counted as dead.

**Fix.** While a seated machine is out of reach and none has reported an ending, the state is `unknown`. The launcher gives up
with status 69, and so does a `stop` that reached nobody.

**Cost.** None.

**Test.** `test_hosts_that_do_not_answer_are_not_said_to_have_halted` in `tests/launch/test_other_fleets.py`.
