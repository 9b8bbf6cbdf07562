# Under Slurm, a broken connection could kill a healthy agent

**Found by** reading the code, by a model, and then shown on Slurm 22.05.8.

**How it showed.** After 60 s without word from a relay, its machine was lost and the pod rolled back. After a stand-in was
killed, the agent's step ended, for which `proctrack/cgroup` kills the agent (not tried).

**Cause.** The stand-in killed its silent `srun`, whose child then has Slurm kill the step. And a relay exited with its
connection, which ends the step.

**Fix.** The stand-in kills that child first, and a relay in a step stays for as long as its agent.

SIGKILL to an `srun` alone still killed its agent, so that child now goes as soon as the relay answers (`test_an_agent_outlives_its_srun`).
It is known by its program, so an `srun` behind a site's script keeps it.

**Cost.** None.

**Test.** `test_an_agent_keeps_its_step_when_its_connection_is_lost` in `tests/launch/test_slurm.py`. The 60 s of silence were
tried outside the tests, with a paused relay: one rollback before, and none after.
