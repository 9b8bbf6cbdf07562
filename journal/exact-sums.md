# Sums are exact, and rounded once

A reduction's parts combine within a seat and then up a tree, and the result must have the same bits
in every run. The alternatives are weighed on paper, and none was built.

| option | verdict |
|---|---|
| Add in the order of arrival | The bits would depend on timing, so a replay could differ. |
| Add in a fixed tree | Repeatable, but the bits would change with the shape, the number of machines and the barrier's tree. |
| Gather all values, and add them by rank | Repeatable, but a tally would grow with its group. |
| Compensated sums | Closer, but still not the same in every order. |
| A fixed-point number that spans all doubles | Chosen (`src/model/exact_sum.hpp`). Any order and any grouping give the same bits. |

A sum takes 68 words in place of one. [python.md](../docs/python.md#speed) has its time.

This covers collectives only. An `add` into an array rounds each time, since a cell has no room for more,
and is repeatable because [writes land in a fixed order](../docs/programming.md#levels-and-boundaries).

## Many values

A sum of a million values took 7 to 8 times as long as a plain sum with MPI. Each value was shifted into three digits, and neighbours waited for each other's stores.
From 8,192 values on, significands are now added as integers into one bin for each sign and exponent, in four sets (`src/model/binned_sum.cpp`). The digits that result are the same.

`bench-calls sum` on three machines and three cores of a busy host, with its boundary, in turn: 7.0, 9.0 and 9.3 ms before, 2.9, 2.9 and 2.3 ms after, and 0.76, 0.90 and 0.95 ms in MPICH.

Splitting values by floating-point additions would use whole vectors. It was not built, since it is exact only if the program has left the rounding mode and subnormals alone.
