# `keep` and `end_loop`

## The problem

A ported model has its clock, its sums and its random generator in variables. The only cure for [their loss](footprints-in-saves.md) was to rewrite each use as `get` and `set` on a state.

## Where a kept variable is stored

The first thought was a state that stands for the variable, filled at a save and written back on arrival. That is wrong for all the code that runs again on the way back in.
`mean = total / n` between two loops would see the initial `total`. `time += dt` before an inner loop, or in a superstep that left its loop, would be applied to the wrong value.

So the variables go into the loops' journals, at the two moments after which code is left out: the start of a superstep, and the end of a loop (`src/worker/loops/kept_variables.hpp`).
Nobody knows at its start whether a superstep will open a loop or leave its own, so the copy is made in every superstep. Large data therefore belongs in arrays.

They are no declarations. So ranks may keep different things, and a function may keep its locals inside a superstep. A save that has other variables than the program keeps is refused:
a user who adds `keep` to a saved job would otherwise resume with the initial value, and believe it kept.

## How long it is kept

| option | against |
|---|---|
| for the next loop only | always safe, but a second loop that changes the variable loses it in silence |
| for as long as a returned guard lives | `job.keep(time);` would keep nothing |
| until the superstep around the call ends, or the job. **Chosen** | a function's local can die first, and the way back in would write to its place |

For that last case there is `Keeping`, and in C `polder_release`. Each loop also checks that no kept variable lies in a part of the stack that has been given back. That finds the mistake unless
the function was inlined.

## Exits never drop a view

C and C++ cannot tell `break` from `return`, so [a superstep that leaves its loop](bugs/early-exit-forgotten-on-reentry.md) is kept with its views. Beyond 128 MiB, 0.3.0 dropped the views before
its `wait()`, so that the manual's solver could be called without end. That was a guess: a variable could carry a cell past the `wait()`, and 25 such returns gave a wrong result after a crash.

Now the program says which it means. `end_loop()` lets the loop run out, so nothing is kept and nothing runs again. Every other exit is kept whole, and the job fails at the bound that exits with an open
view already had. The price is that a solver with `break`, called from a plain `for` until it has viewed 640 MiB, now fails and names `end_loop()`. Sights now use 24 bits of a space's number,
or small solvers would have failed after 65,535 views.

`end_loop()` followed by `break` or `return` is still kept as an exit. To take it for a `break` would be the same guess again.

A superstep that left by `break` cannot be kept from running again. Its body is the only way to the place that it jumped to.

## Files in a superstep that runs again

It could still overwrite newer files through an older mapping or a child process. The plan was to fail the job in both cases. Mappings turned out to have a right answer in 30 lines: map the same file
privately over them for that superstep, and shared again afterwards (`src/worker/loops/mappings.hpp`). A child cannot share the overlay, so it is not started, and the job fails by name.
`vfork` cannot be wrapped, as it returns twice on one stack, so its child is stopped at any call of the `exec` family. That is how Python starts processes. Raw system calls are not seen.

## Old saves

To refuse every finished loop in a save of 0.1.0 or 0.2.0 would shut out nearly all of them. They are refused if they show an early exit (`src/worker/saves/old_exits.hpp`): a finished loop without a count,
or fewer supersteps than the finished loops count. Inner loops of finished supersteps add an unknown number, so the counts can hide an exit, and the manual says so.
A save of 0.3.0 with dropped views is refused too. New saves carry another mark, so that the user is asked only once.
