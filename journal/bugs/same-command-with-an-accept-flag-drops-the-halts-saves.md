# An `--accept-changed-*` flag that stayed on the command cost a halt's saves

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The halt named superstep 96. The same command resumed from 60, although nothing had changed.

**Cause.** The flag alone counted as a change.

**Fix.** An agent with such a flag and a halt's saves compares its logged inputs and code with the present ones. If no agent finds a change, the plan takes the
halt's saves.

**Cost.** Those agents digest the inputs once more as they start.

**Test.** `test_an_accept_flag_gives_up_a_halts_saves_only_for_a_change` in `tests/saves/test_halted_saves.py`.
