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

## The second attempt

It grew again. These are the changes to saves and membership alone, after `b2200c5`. Routing, the resume's majority and format 2 came in the same hours.

| change | lines | `if` | special cases that went | that came |
|---|---|---|---|---|
| [One place counts a save](which-save-counts.md) | +37 | −6 | a member's guess at what was promised, and its reset in each view; the promised flag; no wait for one former member; the wait for an unheard commit; a second mark for reporting a base | a newcomer cannot tell what was copied; no line is named before the last counts everywhere |
| One way to lead a fleet | −3 | −1 | seven of the eight tests for a small fleet | |
| One judge of "protected" | +23, and −21 outside | 0 | the status's own rule; the agent's two; the command's for a lost store | the store's health in reports |
| [A spare fetches early, and keeps memory warm](recovery.md) | +128 | +14 | | a forewarning, and its lapse; the size of a seat's workers |
| A periodic order cancels the last; fewer listings of spares; a job save in time | +25 | +1 | | lines that are long on their way |
| A cheaper schedule | +28 | +3 | | |
| Splitting the seat's workers and the image store | +231 | 0 | | |

So sixteen cases went and seven came. Half of the growth is the headers and constructors of four new classes. The two files that had several jobs, of
351 and 428 lines, are now six, of which the longest has about 310.

Saves are still aimed by guessing how far workers will be, with a miss as the price. A permit beyond which workers may not run would remove most of that. It was not tried.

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
