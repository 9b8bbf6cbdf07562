# When to save, and what a save waits for

## The problem

At `quarter`, saves came 50 s apart, none reached the disks in 234 s, and one crash cost 55 s. Either a save was dear or its estimate was wrong.

It was the estimate. It counted 0.6 of the time from a save until its copy as lost to the steps. But a copy
[gives way to halos](slow-networks.md), and with round trips that vary by more than 4 ms its window stays at two pieces. So most of that time is waiting.
`bench-swaps` showed it on one host, with 20 MiB a machine and stalls of 10 to 60 ms:

    polder-bench local polder,trial,swaps,storm,steps=500,round_trip_us=8000

| | a save's cost, as estimated |
|---|---|
| before | 0.40 to 0.68 s |
| at most 10 ns a byte count, median of three | 0.13 to 0.16 s |

Job saves were spaced at 300 times that cost, up to five minutes, so they vanished too. They are now at most two minutes apart, counted from
when the last was named, and a line is named for one if need be.

We guessed too low at first. On 48 real machines a save of 36 MB cost the job about 0.45 s, or 12 ms a MB, since the tunnel's CPU time is
outside the agent. The bound is now twice as high. It is a constant from the dearest network that we know, and on a faster one the copy's
own duration is the lower bound. Measuring the loss itself, by the steps around a save, was not tried: there, steps vary by more than a save costs.

The first such run under `storm` had six crashes. They cost 7.6 s at the median and 10.8 s at worst, with saves about 5 s apart.

A simulated storm, in which one pod ran ever further ahead of those that crashed, still left 167 s between job saves. A line took up to 32 s until the last pod
reached it, and one that was on its way delayed the next. So a job save is now due earlier by twice the time that the last line took.

## The interval

The old rule held the interval at 7 s until Young's reached 12 s, and then rose steeply to meet it at 15 s. A save of 22 MB costs about 0.32 s, where
by Young's formula and with a crash every 211 s:

| interval | saves | replays | |
|---|---|---|---|
| 7 s | 4.6% | 1.7% | over the 4% that protection may cost when calm |
| 8.7 s, three quarters of Young's (chosen) | 3.7% | 2.1% | |
| 11.6 s, Young's | 2.8% | 2.7% | a crash would cost over 10 s at the median |

Three quarters of Young's, and no less than 7 s unless Young's is, loses at most 4% more than the best. It has one constant less.

## Saving alone

A pod could save by itself only at the end of one of its own supersteps, and a stencil may have none. And a pod that had saved its part of a line
went back to the line before, for as long as any other pod had not. But a pod's own save must hold its log, which for the forecast is
three times its state.

| option | verdict |
|---|---|
| Every pod saves alone, always | Four times the bytes |
| A line counts for a pod once its neighbours have it | Theirs count only once their neighbours' do, so it is the whole job again |
| A late pod's neighbours copy only the log that it needs | Fewer bytes in the rare case, but a log with holes, which a second rollback would have to know of. Not built |
| A pod that has waited too long adds its log to its part of the line (chosen) | The states are not copied again, since pieces go by digest |

The result is a save with a name of its own, `kDetached`, so that copying, restoring and the files of a halt needed no new case. By expected loss alone it
would never pay: a crash must hit this very pod during the wait. So the wait grows with the log, up to one interval. It is also at least four supersteps or half an interval: with half a second alone,
pods that had only drifted apart copied their logs.

A pod's working time had been the time within 0.3 s of a move, so with supersteps of seconds it never came due. It is now all time but that in which
every seat waits for another pod.

## Aiming

| fault | seen | change |
|---|---|---|
| An agent hears that a superstep has ended only with the next one's round | by reading, when a simulated pod's saves came late | One more superstep of lead in that state |
| Three instant supersteps at the forecast's start put its first line 17 s off. Fifteen of 16 pods then saved alone, with their logs | on real machines, where that protected run took 52 s and an unprotected one 41 | The tempo fades with a half-life of 0.5 s |
| Start-up counted as work, so every pod saved its second superstep, with nothing in it | on 192 real machines | It no longer counts |
| With a line at every superstep, each cancelled the save that a move waited for, and a pod left its spare unused | by the independent checker, also in 0.1.0 | No line cancels that save |
| A replaying pod saved alone, with its log, one superstep before a line | in four of six recoveries there | It waits for a line that is near |
| The root and a pod both took the room for one more save, as soon as there was any | `tests/sim/memory_test.cpp`: six copies, once lines were named further ahead | Summaries tell of a pod's own order, and the root has the first claim |

We also made the first job save early, at 5 s, and took that back. It cost the forecast a third copy and three files, to guard a few seconds of work.

**Open.** On 192 machines, lines were named every 10.5 s, but lay 3 to 15 supersteps apart, probably as the fastest pod's lead came and went. The one crash fell at the end of
the longest gap, and cost 20.9 s, since the replay also took half as long again as the steps had. Spacing lines by supersteps, not by the time of their naming, should even that out. It is not built.

## Where a recovery's time goes

One pod with `quarter`'s load, on one loaded host with a round trip of 8 ms. This is one traced crash:

| | s |
|---|---|
| detection and the new view | 0.7 |
| the spare fetches the save | 0.29 |
| it launches 21 workers | 0.08 |
| the forecast lays out its cells, and sends its first round | 0.36 |

So we did not launch workers ahead of their save. The harness gave 3.6 s for that crash, and 4.2 s on real machines, because a status moves only
once a superstep of about a second has ended and the next has sent its round.

A spare also fetched and wrote three files of the last job save while it replayed, and the job waited for it. That now comes after the replay. Offering a save to the partner as it
is taken removed three messages from its way. Neither gain was timed by itself.

## Closed rounds of the job

Each needs a total only for its output. Yet the 16 top seats exchanged 240 subtotals, sent totals down, and asked for what was 50 ms late, although
far seats are routinely later than that. Subtotals of a closed round now go only to the first seat, which waits 0.5 s before it asks. That is 47 messages
a superstep at `quarter` where there were 304, by count.

## A line at every superstep

With cheap saves, the aiming set the interval, and Young's rule did not. [survivors.md](survivors.md) has that, and the quicker estimate of the gap between crashes.
