# Results that outlive rank 0's disk

Where hosts do not share `--out`, rank 0 writes all of a forecast's files to its own disk, and `--collect` fetches them.
[One crash](bugs/crash-of-the-root-during-early-results-fails-the-forecast.md) showed that this rested on that disk. Reading the code for the same kind gave two more cases.

## The final results

A draft takes many supersteps, so that the editor's memory and the logs stay bounded, and a save may fall among them. Drafts are not collected.
Whether the draft was published is an observed vote. If the editor is lost after that vote, its successor starts from the middle of the draft with a blank disk, and is told that all went well.

| option | verdict |
|---|---|
| Return false from `publish` if the draft is missing | It ends the exception, but a replay ignores what `publish` returns. |
| Vote once more at the end | The last vote can be replayed like any other. |
| No saves within a draft | The logs would hold all the results. |
| Wait for a save after the publishing | Up to five minutes, at the moment when the forecast is wanted. |
| **Vote yes only once the launcher has the files** | Chosen. |

A yes is then true on any machine, at any later time. Without one, the successor votes afresh, knows that it has published nothing, and a new draft begins.
The job waited for the same files at its end anyway, so a calm run has no more supersteps. The worker's wait is `await_collection`. After a minute the vote is "not yet", and another superstep follows, so that the worker does not count as hung.
Early results do not wait, as the next ones replace them.

A replay in a shared folder makes a part of the draft again, and removes that when it cannot publish it. One was restarted in the middle of that removal, and the rest stayed beside the results.
So an editor that gets a yes which is not its own now discards the draft under every name that it has had.

Two windows stay, as for any program under `--collect`, and both end with status 1 and the host's name. The host may be lost while its launcher is away, or after a save that did not wait for its files.

## Frames

Frames needed a shared folder, since the pieces of a chunk met on disk. Without one, most forecasts failed at their first frame.

| option | verdict |
|---|---|
| Refuse at the start | Sound, but a right answer is possible. |
| Send each frame to the editor, and rely on `--collect` | A frame that waits for its period's review is lost with the disk. `frames.nc` needs all frames on one host at the end. Each frame adds waits of the whole job. |
| **Keep them in the saved state, and write them with the final draft** | Chosen. |

Each worker compresses its own cells, with no collective. At the end they go through the editor in turns, like the blocks of the results, so the vote above covers them. The files have the bytes that a shared folder gets.
The cost is memory, and larger saves, so the forecast refuses more than 1 GiB of uncompressed frames for each machine. The frames cannot be watched meanwhile, but `so_far/` can.

Whether the folder is shared is found out once, by one more boundary before the first frame. A shared folder is then written as before, and so is that of a job which an earlier release began.

## Test

`tests/launch/test_lost_editor.py` preloads a library that holds rank 0 at a drawn `fsync` of each phase. It then replaces that host, and compares every collected file with a run in one process.
