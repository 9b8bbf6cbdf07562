# Ensembles

## The problem

A lab gives probabilities, and had to copy and edit a scenario for each member. One command must run them all, through faults and stops.

## Options

| option | for | against |
|---|---|---|
| one job that loops over the members | One launch, and the counts stay on the workers | Members would share the stencil's constants, so none could have another terrain or roughness raster. Saves would carry the counts. A changed row or a failed member would end it all |
| members side by side, each on some pods | No exchange between pods | Every member's state is in memory at once, and none is done before the end |
| **a job for each member, one after another** | Any key may vary. The forecast's loop knows nothing of it | A launch for each member, and one machine combines |

`polder run` already decides whether a command is a new job, a resume, or finished with the same inputs. So the ensemble keeps no record of its own: it gives every member's command again.
The launcher runs in its own process group and is passed each signal once, because a second Ctrl-C halts a job without a save.

Combining reads two arrays of each member, a block at a time. Without a shared folder, `--collect` has brought those to the same machine anyway.
Sums go in the table's order and in doubles, so the files' bytes do not depend on the threads.

## Factors and settings

`factor` and `offset` are keys of a section, and not statements about a file, so that they also act on a plain number and on all points of a tide.
A feed gives its rows already adjusted, so `forcing_used.csv` shows what was used, and `--repeat` needs no second rule.

`--set` edits the parsed TOML before the reader sees it. So every key can be set, the fingerprint covers it, and a mistake names the setting or the table's row.

Of 60 ways to save or type the table of members, none was misread. Labels in capitals and a column of remarks were refused, and are now read. A row of totals was refused only by luck, and now is by its name.
