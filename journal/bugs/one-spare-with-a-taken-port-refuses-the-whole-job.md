# One spare whose port is taken refuses the whole job

**Found by** independent testing of the launchers, by a model.

**How it showed.** The start failed with status 2, and named no host.

**Cause.** Any agent's refusal before the start spoke for the job.

**Fix.** A port that cannot be had counts as a host that cannot be reached, and names the host.

**Cost.** None.

**Test.** `test_a_spare_whose_port_is_taken_is_named_and_left_out` in `tests/launch/test_endings.py`.
