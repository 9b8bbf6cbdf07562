# One Slurm step for a block

## The problem

[One stand-in for a block](one-stand-in-for-a-block.md) left a start under Slurm at three steps for each node: two surveys and the run. An automatic resume or an attach took one more.
By projection 4,096 nodes took 12,500 of the 40,000 steps that Slurm allows a job, and 512 losses took 3,100. That left room for five resumes.
Each step also kept an srun of two processes on some hub.

## Options

| option | verdict |
|---|---|
| merge the two surveys | still two steps for each node |
| one step for a block, and all calls over srun's streams | srun has one standard input for all tasks, with a fixed number of buffers, so a dead node would stall its block. It also cuts long lines, and mixes the parts. Not built |
| tasks call back to the launcher | a launcher that attaches later, or one whose connection broke, could not be found |
| **one step for a block, whose tasks listen** | chosen |

Each task is a **porter**. It gets a key of its own on standard input, listens at a free port, and prints that. The block's **Slurm trunk** on the launching machine then puts each caller through
to its node's porter, over mutual TLS, and the porter starts a relay. Stand-ins, relays and their messages are as they were. So a broken connection, a crashed agent and a second survey take no step.

A block has 64 nodes. They must be alike in their part of a heterogeneous job, their GPUs and their allocation, since one srun asks for them.

## A step must not tie its nodes' fates together

- The step has `--no-kill --kill-on-bad-exit=0 --wait=0`, whatever the site's defaults are.
- As we read srun, it ends a step on all nodes if it cannot launch on one, or if its connection to one breaks. So the trunk kills its srun once the porters have answered, or 7 s after the first did.
  The step lives on without it. No relay starts before then, so an srun that gives up kills no agent.
- Slurm refuses a step if one of its nodes has left the allocation, so the trunk asks first.

The old route, a step for one node, stays as the second. It serves a node whose porter did not come, and sites whose firewall keeps the launching machine from the nodes' high ports.
While a node is merely silent, the trunk keeps trying its porter, so an outage of under a minute takes no step.

## More nodes

An allocation cannot grow, which is why `add-hosts` was refused. But a user can hold a second one, and `srun --jobid` starts a step there. So a node that is not in the job's own allocation is looked for in the user's others.
When that allocation ends, its nodes drain, as on any SIGTERM.

## Wrong guesses

- **That `--gpus` for the whole step gives each node its share.** With six for three nodes, some node did not see both of its own. `--gpus-per-node` does.

## Measured

Requests for steps at a real Slurm 22.05, by `test_steps` in `tests/launch/measure_launcher.py`, once each. The earlier figures had two hubs.

| nodes | at the start, before | now | nodes lost at once | in the next 90 s, before | now |
|---|---|---|---|---|---|
| 6 | 24 | 1 | 1 | 5 | 0 |
| 12 | 42 | 1 | 2 | 11 | 0 |
| 24 | 78 | 1 | 4 | 25 | 0 |

The surveys and the run share a step if each begins within a second of the last. Slurm gave up those nodes after 10 s. With its default of 300 s, a lost node is called by the second route about four times.
So by projection 4,096 nodes take 64 to 192 steps to start, 2,000 for 512 losses, and 64 for each resume or attach, with one more for each node that is silent but still allocated.
