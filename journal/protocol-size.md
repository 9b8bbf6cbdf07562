# The protocol's size, before and after saves were redesigned

It grew. A review had traced most of the simulator's findings to three facts that were inferred in many places: that the job has ended, which save counts,
and who may resume. We hoped to shrink the protocol by deciding each once. Only the change to evictions did that.

| `src/protocol` | `b48aecc` | `41ab2d6` |
|---|---|---|
| files | 96 | 111 |
| lines | 8,848 | 10,373 |
| the word `if`, as a rough count of cases | 714 | 832 |

About a thousand of the new lines are of other features, most of them observed values.

| change | lines | special cases that went | that came |
|---|---|---|---|
| [An ending is committed first](endings.md) | +40 | relays that record an ending for others | giving up on the store; withdrawing a halt |
| [A halt writes its memory](endings.md#the-halt) | +262 | the last word; a root that knows every job save; one that may have been replaced | origins that are no line; pods that cannot replay; the common line of a job that observes |
| [Pods save alone](when-to-save.md) | +269 | none | the detached line; a line that is near; the root's first claim on room |
| [The evicted serve their copies](evictions.md) | −183 | three sources of inventory; stakes; witnesses' holdings; the lent third copy; a leader that may have evicted several; the plea for observed values | a stranded pod that fetches; a start that is lost |

Later fixes are in the last column, but not in these lines.

## Not done

- **Which save counts** is still judged by the leader and by the root, from reports.
- **The resume's majority** still goes by seats and bequests. Stable ids for disks would need a new record.
- **Small and large fleets** are still two modes. With the large one alone, a machine's status would show only its own pod.

## Schedules

A million in a row have not been run on this protocol. On six cores of a loaded host, 3,000 took a minute or more.

| build | seeds | result |
|---|---|---|
| `7d5eb8d` | from 1,000,000, stopped after five minutes | 1004246 failed: a start that went with a former member |
| `e41a47b` | 9,000 from 2,000,000 | all passed |
| `832cd2b` | 22094 and 22433 | an evicted leader halted the job |
| `8924a5f` | 12,000 from 3,000,000 | all passed |
| `41ab2d6`, with both mended | 1 to 3,000, and 12,000 from 4,000,000 | 4009262 failed. Both holders of a log had crashed, each just after its eviction, which is beyond the promise. The simulator had taken them for strangers to their pod, and no longer does. Our first change also spared a single machine that is evicted and then crashes, which is promised. A review caught that |

Half or more of each series from 2,000,000 on favoured overloads, cuts or lost machines. At `e41a47b` the soak of 512 crashes and the fault trace passed unchanged.
