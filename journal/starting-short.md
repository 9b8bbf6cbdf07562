# Starting short of machines

## The problem

A host that was missing at the launch, with no spare, refused a new job at once over ssh, and halted it after 60 s under `--join`. Among 4,096 hosts, some are always missing. A resume already made do.

## Two ways

| way | the start waits | when the host comes back | needs |
|---|---|---|---|
| machines fill two seats, as after a crash | the cut-off time, since agents cannot know who is still to come | it takes a seat | three machines for each pod |
| the launcher runs one more agent on another host | 3 s | it is a spare | three hosts |

A launcher knows which hosts have failed, and small jobs have exactly three machines in a pod, so it takes the second way. Under `--join` only the first is possible.

## What it never does without

- Three failure domains in each pod. A resume accepts two, but a new job has nothing to lose by waiting.
- Most of the founders, which keep a job from beginning twice.
- Most of its machines. A few blank disks may belong to a job whose save is on the missing hosts. For the same reason, agents that are told of a former job never start short.
- All of its machines, if `--start-over` would discard a save. The first version lacked this rule, and an older test found three of four agents discarding one.

Machines that leave with notice needed no change: a pod grants drains down to two domains, and stops the job with a save after that.
