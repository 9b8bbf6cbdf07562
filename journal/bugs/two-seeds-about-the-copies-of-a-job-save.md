# Two seeds about the copies of a job save

**Found by** the simulator, in 60,000 fresh schedules of `2276035`.

## A drained machine left while the pod before lacked a file

**How it showed.** Seed 20051535, within the promise. m0 and m2 of pod 0, and m5 of pod 1, held seat 0. m5 was drained, m0 crashed, and
m1, which took over m0's copy, had a disk that hung. m9 wrote m5's copy, and m5 left. The part was on two disks, and with m5's it was on three.

**Cause.** A leader let a former member go once its own pod had its files. A job save's copies are shared with the pods before and after.

**Fix.** It waits for those two as well, unless one stands still for want of a spare (`src/protocol/membership/departure.cpp`).

**Cost.** A drain or a swap lasts until a neighbouring pod has repaired its files.

**Test.** `tests/protocol/departure_test.cpp`.

## A refusal that was right

Seed 20035261, "a resume was wrongly refused". All three seated machines wrote job save 18, and crashed with their disks before it
was reported. The spares had recorded it. The resume refused to go back to 17 without `--accept-older-save`, and deleted nothing.
That is the rule: no resume goes behind a save that a record names. The check asked only about the last reported save, 17.

It now asks about the last that was reported, or that a record at hand names and that has had all its copies (`CopyCheck::named_save_survives`).
The check that no resume goes behind a reported save is as it was.
