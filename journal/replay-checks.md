# Catching a replay that differs

## The problem

At `b48aecc` a replay was compared only by what it sent to other pods. Two small programs, right answer 6000, ended with status 0 after
one crash. One changed a cell outside its view's boxes, and gave 3180. The other counted in a local variable, and gave 3198.

## Footprints

A pod had computed the very steps that it then replays. So a worker leaves digests with its agent and that one's partner, and its successor
compares them.

- **A running digest of every write** would see everything, but costs in every call, and a pass over all that a step changed.
- **Digests of the whole state at the crash** would delay every recovery, and the survivors are in the middle of a superstep.
- **Digests of the state about ten times a second.** Chosen. A difference that matters stays in the state, so it need not be seen as it
  arises. The first run picks the moments by the clock, and the replay is told them. They are multiples of a power of two, so
  that the workers of a pod lose their time in the same superstep, and not one after another.

A footprint of a 256 MiB array takes 20 to 23 µs, or 0.02% of the time. It covers 32 pages, others each time. So one wrong cell in a
large array is mostly missed, and a wrong value that spreads is not. Structs are left out: their padding differs between right runs, as that
of the flood model's own clock did.

## Writes outside the boxes

Checking each access cannot work. `row()` and NumPy give raw memory, and a view cannot tell a read, which may go anywhere, from a write.
Write protection would cost system calls in every step. Saving every touched page would make the write harmless in place, but not with two
buffers, of which only one gets it, nor where others read the array, since they would see it once a save had happened.

So each save, and the job's end, compares the touched pages that no view named with the last snapshot, and the two buffers with each other. A
difference fails the job before a save can lose it. That takes 21 to 26 ms for 256 MiB of such pages, and nothing for an array whose views name the
whole tile. When the flood model still kept its water in arrays, a save of a 4,096 basin on three workers stalled for 12.8 to 17.6 ms
without it and 15.1 to 16.4 ms with it (medians of three runs each, on a busy host).

## A local variable that shows only at the end

Nothing that Polder holds differs until the loop is over, and no survivor has been there. So this one is still not caught, except by `polder check`.

The variable does differ, so we tried comparing the caller's stack frame and registers, 33 words, at one superstep before and after a rollback. The
program was eight lines long, built with `g++ -O2`, once with a state and once with a local.

| words that differ | right program | wrong program |
|---|---|---|
| as it is | 17 | 18 |
| with addresses not randomized | 1 | 2 |

The variable is one word, but a right program differs too, even with fixed addresses. A timer or a cache is a local that may differ, and a `std::vector` or a Python
variable is not in the frame at all. A check that fails right programs cannot be a default, so it was dropped.

Two more were only reasoned. Saving the whole process would make such a program right, but ties a save to one build and one host's libraries. Running each loop's
end twice, once from a save, is what `polder check` does, and doubles the work.
